//! Controllers of both releases, without traffic.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use ceview_api::{Client, Config};

use crate::cluster::{Cluster, PEER_PORT, build_policy, copy_directory, wait_until};
use crate::slow_link::start_slow_link;
use crate::{CURRENT_RELEASE, PreviousRelease, test_each_release};

fn initialize_cluster(binary: PathBuf) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.binary = binary;
    cluster.create(0, "init --range 10.10.0.0/16");
    cluster
}

/// Returns three stopped voters of `previous_release` that have saved policy 1, and the configuration
/// from before the growth. Machine 0 has its disk from that time.
fn create_cluster_with_old_disk(previous_release: PreviousRelease) -> (Cluster, Config) {
    let mut cluster = initialize_cluster(previous_release.binary);
    cluster.spawn(0);
    cluster.save_policy(&[0], 9);
    cluster.kill(&[0]);
    let (old_config, image) = (cluster.load_config(), cluster.get_path("old-0"));
    copy_directory(&cluster.get_data_directory(0), &image);
    cluster.grow_to(3);
    cluster.save_policy(&[0], 1);
    cluster.assert_policy(&[1, 2], 1);
    cluster.kill(&[0, 1, 2]);
    copy_directory(&image, &cluster.get_data_directory(0));
    (cluster, old_config)
}

fn an_old_disk_of_the_previous_release_exits_only_if_it_has_saved_a_request(
    previous_release: PreviousRelease,
) {
    for has_request in [false, true] {
        let (mut cluster, old_config) = create_cluster_with_old_disk(previous_release.clone());
        if has_request {
            std::fs::remove_file(cluster.get_data_directory(0).join("origin")).unwrap();
            cluster.spawn(0);
            cluster.try_save_policy(&Client::new(&old_config).unwrap(), build_policy(2)).unwrap();
            cluster.kill(&[0]);
        }
        cluster.binary = CURRENT_RELEASE.into();
        (1..3).for_each(|machine| cluster.spawn(machine));
        // A copied directory waits for its peers.
        std::fs::write(cluster.get_data_directory(0).join("origin"), "1\n").unwrap();
        cluster.spawn(0);
        let directory = cluster.get_data_directory(0);
        wait_until("controller 1 stops", || {
            directory.join("discarded.backup").exists().then_some(())
        });
        assert_eq!(directory.join("forked").exists(), has_request);
        if has_request {
            assert_eq!(cluster.wait_for_exit(0), Some(1));
            std::fs::remove_file(directory.join("forked")).unwrap();
            cluster.spawn(0);
        }
        cluster.assert_policy(&[0, 1, 2], 1);
    }
}

fn the_state_is_upgraded_although_a_controller_is_distant(previous_release: PreviousRelease) {
    // A static would be shared with the test of another release in the same process.
    let delay_ms: &AtomicU64 = Box::leak(Box::default());
    let mut cluster = initialize_cluster(previous_release.binary);
    cluster.spawn(0);
    let address = start_slow_link((cluster.get_ip(1), PEER_PORT).into(), move |_| {
        Duration::from_millis(delay_ms.load(Ordering::Relaxed))
    });
    cluster.create(1, &format!("join --non-voting --peer-address {address}"));
    cluster.spawn(1);
    cluster.wait_until_healthy();
    cluster.kill(&[0, 1]);
    delay_ms.store(380, Ordering::Relaxed);
    cluster.binary = CURRENT_RELEASE.into();
    for machine in 0..2 {
        let path = cluster.get_data_directory(machine).join("controller.toml");
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, text.replace("\"900ms\"", "\"8s\"")).unwrap();
        cluster.spawn(machine);
    }
    cluster.wait_until_healthy();
    assert!(cluster.run("controller finalize-upgrade").contains("upgraded the mesh state"));
}

fn status_and_finalizing_name_a_lagging_first_controller(previous_release: PreviousRelease) {
    let mut cluster = initialize_cluster(previous_release.binary);
    cluster.grow_to(3);
    cluster.binary = CURRENT_RELEASE.into();
    for machine in 1..3 {
        cluster.kill(&[machine]);
        cluster.spawn(machine);
        cluster.wait_until_healthy();
    }
    assert!(cluster.run("controller status").contains("runs an earlier release"));
    let expected =
        format!("controller 1 ({}:{PEER_PORT}) runs an earlier release", cluster.get_ip(0));
    cluster.assert_fails("controller finalize-upgrade", 1, &expected);
}

test_each_release! {
    an_old_disk_of_the_previous_release_exits_only_if_it_has_saved_a_request,
    the_state_is_upgraded_although_a_controller_is_distant,
    status_and_finalizing_name_a_lagging_first_controller,
}
