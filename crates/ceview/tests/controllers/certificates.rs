//! The API certificate that an operator supplies.

use std::net::TcpStream;

use ceview_proto::tls;

use crate::cluster::{API_PORT, Cluster, wait_until};

const HOST: &str = "mesh.example.com";

/// Returns the certificate as DER.
fn write_certificate(cluster: &Cluster) -> Vec<u8> {
    let generated = rcgen::generate_simple_self_signed([HOST.into()]).unwrap();
    let directory = cluster.get_data_directory(0);
    let files =
        [("chain.pem", generated.cert.pem()), ("key.pem", generated.signing_key.serialize_pem())];
    for (name, text) in files {
        // As a Windows editor saves them.
        std::fs::write(directory.join(name), format!("\u{feff}{}", text.replace('\n', "\r\n")))
            .unwrap();
    }
    generated.cert.der().to_vec()
}

fn is_served(cluster: &Cluster, certificate: &[u8]) -> bool {
    let config = tls::build_client_config(&[certificate.into()], "http/1.1").unwrap();
    let mut client =
        rustls::ClientConnection::new(config.into(), HOST.try_into().unwrap()).unwrap();
    client.complete_io(&mut TcpStream::connect((cluster.get_ip(0), API_PORT)).unwrap()).is_ok()
}

#[test]
fn supplied_certificate_is_served_and_renewed_beside_the_issued_one() {
    let mut cluster = Cluster::start(1);
    cluster.kill(&[0]);
    cluster
        .edit_config(0, |text| text + "[api_certificate]\nchain = 'chain.pem'\nkey = 'key.pem'\n");
    let command = format!("controller run --data-dir {}", cluster.get_data_directory(0).display());
    cluster.assert_fails(&command, 1, "cannot read api_certificate.chain");

    let first = write_certificate(&cluster);
    cluster.spawn(0);
    cluster.wait_until_healthy();
    assert!(is_served(&cluster, &first));

    let second = write_certificate(&cluster);
    wait_until("the renewed certificate is served", || is_served(&cluster, &second).then_some(()));
    assert!(!is_served(&cluster, &first));
}
