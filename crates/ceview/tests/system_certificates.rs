//! curl, which shares no TLS code with the controller, verifies each certificate of the API.

mod support;

use std::process::{Child, Command, Output};

use ceview_api::Config;
use support::{Cluster, wait_until};

const CURL_VERIFICATION_FAILED: Option<i32> = Some(60);

/// Requests the settings under the name `host`, and trusts only the PEM text `anchors`.
fn run_curl(cluster: &Cluster, host: &str, anchors: &str) -> Output {
    let (config, path) = (load_config(cluster), cluster.get_path("anchors.pem"));
    std::fs::write(&path, anchors).unwrap();
    let mut command = Command::new("curl");
    command.args(["-q", "-fsS", "--max-time", "60", "--noproxy", "*", "--cacert"]).arg(path);
    command.args(["--connect-to", &format!("::{}", config.controllers[0])]);
    command.args(["--oauth2-bearer", &config.token, &format!("https://{host}/v1/settings")]);
    command.output().unwrap()
}

fn load_config(cluster: &Cluster) -> Config {
    Config::load(&cluster.get_config_path()).unwrap()
}

#[track_caller]
fn assert_verified(cluster: &Cluster, host: &str, anchors: &str) {
    let output = run_curl(cluster, host, anchors);
    assert!(output.status.success(), "host={host}: {output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("offline_deadline"));
}

#[track_caller]
fn assert_untrusted(cluster: &Cluster, host: &str, anchors: &str) {
    let output = run_curl(cluster, host, anchors);
    assert_eq!(output.status.code(), CURL_VERIFICATION_FAILED, "host={host}: {output:?}");
}

#[test]
#[ignore = "needs curl"]
fn curl_verifies_the_api_with_an_imported_trust_anchor_across_rotations() {
    let cluster = Cluster::start(1);
    let first_anchors = load_config(&cluster).trust_anchors;
    for command in ["refresh-config", "rotate-ca", "retire-ca", "rotate-ca"] {
        cluster.run_ok(&["controller", command]);
        cluster.run_ok(&["controller", "status", "--wait"]);
        for anchors in [&first_anchors, &load_config(&cluster).trust_anchors] {
            for host in ["controller.ceview.internal", "one.ceview.internal", "localhost"] {
                assert_verified(&cluster, host, anchors);
            }
            assert_untrusted(&cluster, "mesh.example.com", anchors);
        }
    }
}

/// Connects to `address` with Python's `ssl`, which `requests` uses, and trusts only the PEM text `anchor`.
fn run_python(cluster: &Cluster, address: &str, anchor: &str) -> Output {
    let path = cluster.get_path("anchor.pem");
    std::fs::write(&path, anchor).unwrap();
    // Python 3.13 and later set this flag by default.
    let script = "import http.client, ssl, sys
context = ssl.create_default_context(cafile=sys.argv[1])
context.verify_flags |= ssl.VERIFY_X509_STRICT
connection = http.client.HTTPSConnection(sys.argv[2], context=context, timeout=60)
connection.request('GET', '/healthz')
assert connection.getresponse().status == 200";
    Command::new("python3").args(["-c", script]).arg(path).arg(address).output().unwrap()
}

#[test]
#[ignore = "needs curl and python3"]
fn the_printed_trust_anchor_verifies_the_host_of_each_controller_across_rotations() {
    let cluster = Cluster::start(3);
    let print_anchor = || cluster.run_ok(&["controller", "trust-anchor"]);
    let (first_anchor, config) = (print_anchor(), load_config(&cluster));
    for command in ["refresh-config", "rotate-ca", "retire-ca", "rotate-ca"] {
        cluster.run_ok(&["controller", command]);
        cluster.run_ok(&["controller", "status", "--wait"]);
        for anchor in [&first_anchor, &print_anchor()] {
            for address in &config.controllers {
                let output = run_python(&cluster, address, anchor);
                assert!(output.status.success(), "command={command} {address}: {output:?}");
            }
            for host in [&config.controllers[0], "controller.ceview.internal"] {
                assert_verified(&cluster, host, anchor);
            }
        }
        // The root in the operator's file permits no address.
        assert_untrusted(&cluster, &config.controllers[0], &config.trust_anchors);
    }
}

#[test]
#[ignore = "needs curl"]
fn a_restarted_controller_has_a_certificate_for_the_name_in_its_api_address() {
    let cluster = Cluster::start(1);
    let script = r#"file=$(find lab -name controller.toml)
        sed -i '/^\[api\]/,/^$/{/^address/d}; /^\[api\]/a address = "One.Mesh.test:7102"' "$file""#;
    let mut command = Command::new("sh");
    assert!(
        command.args(["-ec", script]).current_dir(cluster.get_path("")).status().unwrap().success()
    );
    let mut controller = cluster.restart_controller(0);
    let authority = wait_until(
        || cluster.run_json(&["controller", "trust-anchor"]),
        |authority| authority["hosts"][0] == "one.mesh.test",
    );
    let anchor = authority["trust_anchor"].as_str().unwrap();
    assert_verified(&cluster, "one.mesh.test", anchor);
    assert_untrusted(&cluster, "two.mesh.test", anchor);
    assert_verified(&cluster, "one.ceview.internal", &load_config(&cluster).trust_anchors);
    controller.kill().and_then(|()| controller.wait()).unwrap();
}

/// Restarts the controller with a chain for `mesh.example.com`, whose anchor is in `root.pem`.
fn supply_certificate(cluster: &Cluster, key_type: &str) -> Child {
    let script = format!(
        r#"issue() {{
             name=$1; shift
             openssl req -x509 -nodes -newkey {key_type} -subj /CN=$name -keyout $name.key -out $name.pem "$@"
           }}
           issue root
           issue intermediate -CA root.pem -CAkey root.key
           issue leaf -CA intermediate.pem -CAkey intermediate.key \
             -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:mesh.example.com
           cat leaf.pem intermediate.pem > chain.pem
           printf '\n[api_certificate]\nchain = "%s"\nkey = "%s"\n' "$PWD/chain.pem" "$PWD/leaf.key" \
             >> "$(find lab -name controller.toml)""#
    );
    let mut command = Command::new("sh");
    let output = command.args(["-ec", &script]).current_dir(cluster.get_path("")).output().unwrap();
    assert!(output.status.success(), "key_type={key_type}: {output:?}");
    let controller = cluster.restart_controller(0);
    cluster.run_ok(&["controller", "status", "--wait"]);
    controller
}

#[test]
#[ignore = "needs curl and openssl"]
fn curl_verifies_a_supplied_chain_with_each_supported_key_type() {
    for key_type in ["rsa:2048", "ec -pkeyopt group:P-256", "ec -pkeyopt group:P-384", "ed25519"] {
        let cluster = Cluster::start(1);
        let mut controller = supply_certificate(&cluster, key_type);
        let root = std::fs::read_to_string(cluster.get_path("root.pem")).unwrap();
        let anchors = load_config(&cluster).trust_anchors;
        assert_verified(&cluster, "mesh.example.com", &root);
        assert_untrusted(&cluster, "other.example.com", &root);
        assert_untrusted(&cluster, "mesh.example.com", &anchors);
        assert_verified(&cluster, "controller.ceview.internal", &anchors);
        controller.kill().and_then(|()| controller.wait()).unwrap();
    }
}

#[test]
#[ignore = "needs curl and openssl"]
fn a_controller_with_an_unsupported_key_serves_the_issued_certificate() {
    let cluster = Cluster::start(1);
    let mut controller = supply_certificate(&cluster, "ec -pkeyopt group:P-521");
    assert_verified(&cluster, "one.ceview.internal", &load_config(&cluster).trust_anchors);
    let read_log =
        || std::fs::read_to_string(cluster.get_path("restarted-controller-0.log")).unwrap();
    wait_until(read_log, |log| log.contains("RSA, P-256, P-384 or Ed25519"));
    controller.kill().and_then(|()| controller.wait()).unwrap();
}
