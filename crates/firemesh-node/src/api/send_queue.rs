//! Whether a connection still holds bytes that its client has not taken.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use tokio::net::TcpStream;

/// The socket is writable only while fewer bytes than this are unsent.
const MAX_UNSENT_BYTES: u32 = 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// An extension of each request.
#[derive(Clone)]
pub(super) struct SendQueue(Arc<OwnedFd>);

impl SendQueue {
    pub fn new(stream: &TcpStream) -> io::Result<Self> {
        SockRef::from(stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        Ok(Self(Arc::new(stream.as_fd().try_clone_to_owned()?)))
    }

    /// Returns whether it had to wait.
    pub async fn wait_until_drained(&self) -> bool {
        // The HTTP library moves its own buffer to the socket only when the body is pending.
        tokio::task::yield_now().await;
        let mut has_waited = false;
        while poll(
            &mut [PollFd::new(&self.0, PollFlags::OUT)],
            Some(&Timespec::default()),
        ) == Ok(0)
        {
            has_waited = true;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        has_waited
    }
}
