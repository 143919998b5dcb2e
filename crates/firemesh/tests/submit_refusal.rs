//! `firemesh submit` at a node that refuses the request before it reads the file.

use std::fs;
use std::process::Command;

use firemesh_node::api::{ApiConfig, start_server};
use firemesh_node::handle::NodeHandle;
use firemesh_node::shared::NodeState;
use firemesh_types::UnitId;

#[test]
fn large_submission_without_the_token_reports_the_refusal() {
    let directory = tempfile::tempdir().unwrap();
    let [token_file, record_file] =
        ["token", "records.bin"].map(|name| directory.path().join(name));
    fs::write(&token_file, "0123456789abcdef").unwrap();
    fs::write(&record_file, vec![0; 3 << 20]).unwrap();
    let config = ApiConfig {
        listen: "127.0.0.1:0".parse().unwrap(),
        token_file: Some(token_file),
        ..ApiConfig::default()
    };
    let node = NodeHandle::new(NodeState::new(UnitId(0), 500), drop);
    let api = format!("http://{}", start_server(&config, node).unwrap());
    for _ in 0..5 {
        let mut command = Command::new(env!("CARGO_BIN_EXE_firemesh"));
        command
            .arg("submit")
            .arg(&record_file)
            .args(["--api", &api]);
        let error = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(error.contains("401 Unauthorized"), "{error}");
    }
}
