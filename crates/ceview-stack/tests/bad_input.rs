mod common;
mod hostile_peer;

/// Set `CEVIEW_SEED_COUNT` for a longer search.
#[test]
fn hostile_peer_neither_crashes_the_stack_nor_corrupts_a_stream() {
    let mut read_count = 0;
    for seed in 0..common::get_seed_count(1500) {
        let script = common::generate_bytes(1800, seed);
        let result = std::panic::catch_unwind(|| hostile_peer::run_script(&script));
        read_count += result.unwrap_or_else(|_| panic!("seed={seed}"));
    }
    assert!(read_count > 1_000_000, "read_count={read_count}");
}

/// Actions for `run_script`. Each segment has 60,000 bytes, and the receive buffer has 1 MiB
/// and 32 bytes.
const SEND_DATA: [u8; 12] = [0, 255, 255, 0, 0, 0, 0, 255, 0, 0, 255, 255];
const SEND_DATA_WITH_FIN: [u8; 12] = [0, 255, 255, 0, 0, 0, 0, 4, 0, 0, 255, 255];
const SEND_DATA_ONE_MIB_AHEAD: [u8; 12] = [0, 255, 255, 1, 145, 0, 0, 255, 0, 0, 255, 255];
const RECEIVE_PACKETS: [u8; 12] = [14; 12];
/// The duplicate draws an acknowledgement at once.
const ADVANCE_STREAM: [[u8; 12]; 3] = [SEND_DATA, SEND_DATA, RECEIVE_PACKETS];
const READ: [u8; 12] = [28, 255, 255, 0, 0, 0, 0, 0, 0, 0, 0, 0];

#[test]
fn fin_beyond_the_window_does_not_truncate_the_stream() {
    let actions = [ADVANCE_STREAM.repeat(17), vec![SEND_DATA_WITH_FIN], vec![READ; 20]];
    assert!(hostile_peer::run_script(actions.concat().as_flattened()) > 17 * 60_000);
}

#[test]
fn data_beyond_the_buffer_is_not_stored() {
    let actions = [vec![SEND_DATA_ONE_MIB_AHEAD], ADVANCE_STREAM.repeat(19), vec![READ; 20]];
    assert!(hostile_peer::run_script(actions.concat().as_flattened()) <= (1 << 20) + 32);
}
