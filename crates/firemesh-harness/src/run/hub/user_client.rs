//! Sends the scripted messages through each node's HTTP API, as its user would.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, bail};
use firemesh_types::{MessageBody, ReceiptState};
use serde_json::json;

use super::ReportSink;
use crate::run::messages::Report;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Default)]
pub(super) struct UserClient {
    /// By radio.
    api_addresses: Arc<Mutex<BTreeMap<usize, SocketAddr>>>,
}

impl UserClient {
    /// Returns a sink that shows the client the reports on their way to `report`.
    pub fn observe_reports(&self, report: ReportSink) -> ReportSink {
        let api_addresses = Arc::clone(&self.api_addresses);
        Arc::new(move |observed| {
            if let Report::Ready {
                process,
                api_address,
                ..
            } = observed
            {
                let mut addresses = api_addresses.lock().unwrap_or_else(PoisonError::into_inner);
                addresses.insert(process.radio, api_address);
            }
            report(observed);
        })
    }

    /// Each request has a thread, because the node answers only after its disk has. A failure is only
    /// printed: the node may have been killed, and otherwise the checker finds the message missing.
    pub fn send_message(&self, radio: usize, body: MessageBody) -> io::Result<()> {
        let addresses = (self.api_addresses.lock()).unwrap_or_else(PoisonError::into_inner);
        let address = addresses.get(&radio).copied();
        let post = move || {
            let address = address.context("its API is not up");
            if let Err(error) = address.and_then(|address| post_message(address, &body)) {
                eprintln!("warning: node {radio} did not confirm a message: {error:#}");
            }
        };
        (thread::Builder::new().name("user".to_owned()).spawn(post)).map(drop)
    }
}

fn post_message(address: SocketAddr, body: &MessageBody) -> anyhow::Result<()> {
    let (path, request) = match body {
        MessageBody::Emergency { text } => ("emergencies".to_owned(), json!({ "text": text })),
        MessageBody::Order {
            text, addressees, ..
        } => {
            let units = Vec::from_iter(addressees.iter());
            ("orders".to_owned(), json!({ "text": text, "units": units }))
        }
        MessageBody::Receipt {
            message,
            state: ReceiptState::Acknowledged,
        } => (format!("messages/{message}/acknowledgement"), json!({})),
        _ => bail!("no script sends {body:?}"),
    };
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .timeout_global(Some(REQUEST_TIMEOUT));
    let agent = config.build().new_agent();
    (agent.post(format!("http://{address}/v1/{path}")))
        .content_type("application/json")
        .send(request.to_string())?;
    Ok(())
}
