//! A TCP proxy that limits the rate and adds a delay.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

/// Copies `source` to `target` at up to 100 KB/s, and delays each read by `get_delay`.
pub fn copy_slowly(
    mut source: &TcpStream,
    mut target: &TcpStream,
    get_delay: impl Fn(&[u8]) -> Duration,
) {
    let mut buffer = [0; 4000];
    while let Ok(length @ 1..) = source.read(&mut buffer) {
        std::thread::sleep(get_delay(&buffer[..length]));
        if target.write_all(&buffer[..length]).is_err() {
            break;
        }
        std::thread::sleep(Duration::from_micros(10 * length as u64));
    }
    target.shutdown(Shutdown::Both).ok();
}

/// Returns the address of a slow link to `target`.
pub fn start_slow_link(
    target: SocketAddr,
    get_delay: impl Fn(&[u8]) -> Duration + Copy + Send + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind((target.ip(), 0)).unwrap();
    socket2::SockRef::from(&listener).set_recv_buffer_size(32 << 10).unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else { continue };
            let (reader, writer) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || copy_slowly(&reader, &writer, get_delay));
            std::thread::spawn(move || copy_slowly(&client, &server, get_delay));
        }
    });
    address
}
