//! The API as its clients see it, over loopback.

mod access;
mod accounts;
mod addressees;
mod ages;
mod fleet;
mod incident;
mod refusals;
mod repeats;
mod responses;
mod stalls;

use std::net::SocketAddr;

use firemesh_node::api::{self, ApiConfig};
use firemesh_node::handle::NodeHandle;
use serde_json::Value;
use ureq::http::{Request, Response};

struct Server {
    node: NodeHandle,
    address: SocketAddr,
}

impl Server {
    /// `api_table` is the TOML text of `[api]`, without `listen`.
    fn start(unit_count: u16, api_table: &str) -> anyhow::Result<Self> {
        let config: ApiConfig = toml::from_str(&format!("listen = '127.0.0.1:0'\n{api_table}"))?;
        let node = incident::create_node(unit_count);
        Ok(Self {
            address: api::start_server(&config, node.clone())?,
            node,
        })
    }

    /// Posts `body` unless it is empty.
    fn send_request(
        &self,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Response<ureq::Body> {
        let mut request = Request::builder()
            .method(if body.is_empty() { "GET" } else { "POST" })
            .uri(format!("http://{}{path}", self.address));
        for &(name, value) in headers {
            request = request.header(name, value);
        }
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false);
        config
            .build()
            .new_agent()
            .run(request.body(body).unwrap())
            .unwrap()
    }

    fn get_status_code(&self, path: &str, headers: &[(&str, &str)]) -> u16 {
        self.send_request(path, headers, &[]).status().as_u16()
    }

    fn get_text(&self, path: &str) -> String {
        self.send_request(path, &[], &[])
            .body_mut()
            .read_to_string()
            .unwrap()
    }

    fn get_json(&self, path: &str) -> Value {
        serde_json::from_str(&self.get_text(path)).unwrap()
    }
}
