//! The HTTP client of a node's API.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use firemesh_node::api::{
    DEFAULT_LISTEN_ADDRESS, ErrorBody, RECORD_FILE_CONTENT_TYPE, read_token_file,
};
use serde::Serialize;
use ureq::AsSendBody;
use ureq::http::{Request, header, request};

/// Longer than the node's own timeout for a reply from its protocol thread.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// A proxy that ignores `Expect` gets the body after this time.
const CONTINUE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct NodeClient {
    /// The node's API.
    #[arg(long, value_name = "URL", default_value_t = format!("http://{DEFAULT_LISTEN_ADDRESS}"))]
    api: String,
    /// A file that holds the node's API token.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl NodeClient {
    /// For a node that requires no token.
    pub fn new(api: String) -> Self {
        Self {
            api,
            token_file: None,
        }
    }

    pub fn get(&self, path: &str) -> anyhow::Result<Vec<u8>> {
        self.send_request(Request::builder(), path, ())
    }

    pub fn post_records(&self, records: &[u8]) -> anyhow::Result<Vec<u8>> {
        let request = Request::builder()
            .method("POST")
            // A node that refuses closes the connection, and a failed upload would hide its answer.
            .header(header::EXPECT, "100-continue")
            .header(header::CONTENT_TYPE, RECORD_FILE_CONTENT_TYPE);
        self.send_request(request, "/v1/records", records)
    }

    pub fn post_json(&self, path: &str, body: &impl Serialize) -> anyhow::Result<Vec<u8>> {
        let request = Request::builder()
            .method("POST")
            .header(header::EXPECT, "100-continue")
            .header(header::CONTENT_TYPE, "application/json");
        self.send_request(request, path, serde_json::to_vec(body)?)
    }

    fn send_request(
        &self,
        mut request: request::Builder,
        path: &str,
        body: impl AsSendBody,
    ) -> anyhow::Result<Vec<u8>> {
        let api = self.api.trim_end_matches('/');
        ensure!(
            api.starts_with("http://"),
            "--api is {api:?}; expected http://HOST:PORT"
        );
        if let Some(token_file) = &self.token_file {
            request = request.header(
                header::AUTHORIZATION,
                format!("Bearer {}", read_token_file(token_file)?),
            );
        }
        let request = (request.uri(format!("{api}{path}")).body(body))
            .with_context(|| format!("--api is {api:?}"))?;
        // A proxy from the environment would see the token and every position.
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_await_100(Some(CONTINUE_TIMEOUT))
            .timeout_global(Some(REQUEST_TIMEOUT));
        let mut response = (config.build().new_agent().run(request))
            .with_context(|| format!("no node answers at {api} (set its address with --api)"))?;
        let body = response.body_mut().read_to_vec()?;
        let status = response.status();
        if status.is_success() {
            return Ok(body);
        }
        match serde_json::from_slice(&body) {
            Ok(ErrorBody { error, .. }) => bail!("{api} answered {status}: {error}"),
            Err(_) => bail!("{api} answered {status}"),
        }
    }
}
