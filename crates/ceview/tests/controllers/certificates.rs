//! The API certificate that an operator supplies, and the limits of rotating the authority.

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

#[test]
fn an_authority_with_a_short_lifetime_is_renewed_for_a_month() {
    let cluster = Cluster::start(1);
    cluster.run("controller rotate-ca --lifetime 1s");
    let authority = wait_until("the leader renews the authority", || {
        Some(cluster.wait_until_healthy().authority).filter(|it| it.previous_count >= 2)
    });
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(authority.expires_unix_ms > now_ms + 29 * 86_400_000, "{authority:?}");
}

#[test]
fn a_removed_controller_exits_although_its_authority_is_retired() {
    let mut cluster = Cluster::start(3);
    cluster.run("controller transfer-leader 1");
    cluster.send_signal(2, rustix::process::Signal::STOP);
    for command in ["remove 3", "rotate-ca", "status --wait", "retire-ca", "status --wait"] {
        cluster.run(&format!("controller {command}"));
    }
    // The restart closes the connections that controller 3 had opened with its old certificate.
    cluster.kill(&[0, 1]);
    (0..2).for_each(|machine| cluster.spawn(machine));
    cluster.wait_until_healthy();
    cluster.send_signal(2, rustix::process::Signal::CONT);
    assert_eq!(cluster.wait_for_exit(2), Some(1));
    assert!(cluster.read_log(2).contains("controller 3 was removed"));

    cluster.spawn(2);
    assert_eq!(cluster.wait_for_exit(2), Some(1));
}

#[test]
fn a_controller_starts_with_a_mismatched_api_certificate() {
    let mut cluster = Cluster::new();
    cluster.create(0, "init --range 10.10.0.0/16");
    cluster
        .edit_config(0, |text| text + "[api_certificate]\nchain = 'chain.pem'\nkey = 'key.pem'\n");
    write_certificate(&cluster);
    let other_key = rcgen::KeyPair::generate().unwrap().serialize_pem();
    std::fs::write(cluster.get_data_directory(0).join("key.pem"), other_key).unwrap();
    cluster.grow_to(1);
    assert!(cluster.read_log(0).contains("cannot use api_certificate.key"));
}

#[test]
fn a_new_operator_file_has_no_retired_authority() {
    let cluster = Cluster::start(1);
    let load_config = |name| ceview_api::Config::load(&cluster.get_path(name)).unwrap();
    let outdated = load_config("operator.toml");
    for command in ["rotate-ca", "status --wait", "retire-ca", "status --wait", "refresh-config"] {
        cluster.run(&format!("controller {command}"));
    }
    let mut expected = load_config("operator.toml");
    outdated.save(&cluster.get_path("operator.toml")).unwrap();
    cluster.run("token create --operator ada --write-config ada.toml");
    let written = load_config("ada.toml");
    expected.token = written.token.clone();
    assert!(written == expected, "the new file has outdated trust anchors");
}
