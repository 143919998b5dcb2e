//! Without a token, only the node's own account and root may use its command role.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use socket2::{Domain, Socket, Type};

use super::context::Context;
use super::error::ApiError;
use super::message_requests::{EMERGENCY_PATH, SharedContext};

// From linux/netlink.h, linux/sock_diag.h and linux/inet_diag.h.
const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const TCP_LISTEN: u8 = 10;
/// An `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
// In an `nlmsghdr` and an `inet_diag_msg`.
const TYPE_OFFSET: usize = 4;
const STATE_OFFSET: usize = 17;
const UID_OFFSET: usize = 80;
const INODE_OFFSET: usize = 84;

/// An extension of each request.
#[derive(Clone, Copy)]
pub(super) struct Endpoints {
    pub client: SocketAddr,
    pub server: SocketAddr,
}

/// Returns what the log and the status say, if the node limits who may post.
pub(super) fn describe_restriction(context: &Context) -> Option<String> {
    let is_restricted = context.token.is_none()
        && (context.node).read_state(|state| state.has_command_role(state.own_unit));
    is_restricted.then(|| {
        let uid = rustix::process::geteuid().as_raw();
        format!(
            "this node has the command role and no api.token_file, so any account but its own \
             (uid {uid}) and root can only read and raise an emergency; set api.token_file to admit others"
        )
    })
}

pub(super) async fn refuse_other_accounts(
    State(context): SharedContext,
    Extension(endpoints): Extension<Endpoints>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if !request.method().is_safe()
        && request.uri().path() != EMERGENCY_PATH
        && let Some(restriction) = describe_restriction(&context)
    {
        let message = match find_client_uid(endpoints) {
            Ok(uid) if uid == 0 || uid == rustix::process::geteuid().as_raw() => None,
            Ok(_) => Some(restriction),
            Err(error) => Some(format!(
                "cannot find the client's account: {error}; {restriction}"
            )),
        };
        if let Some(message) = message {
            return Err(ApiError(StatusCode::FORBIDDEN, message));
        }
    }
    Ok(next.run(request).await)
}

/// Asks the kernel who owns the client's socket, which is on this host.
fn find_client_uid(Endpoints { client, server }: Endpoints) -> io::Result<u32> {
    let encode_address = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let family = i32::from(Domain::for_address(client)) as u8;
    let (all_states, any_interface, no_cookie) = ([0xff; 4], [0; 4], [0xff; 8]);
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8],
        &[family, IPPROTO_TCP, 0, 0],
        &all_states,
        &client.port().to_be_bytes(),
        &server.port().to_be_bytes(),
        &encode_address(client),
        &encode_address(server),
        &any_interface,
        &no_cookie,
    ];
    let mut socket = Socket::new(
        AF_NETLINK.into(),
        Type::DGRAM,
        Some(NETLINK_SOCK_DIAG.into()),
    )?;
    // The kernel answers within the call that sends.
    socket.set_nonblocking(true)?;
    socket.send(&request.concat())?;
    let mut reply = [0; 1024];
    let length = socket.read(&mut reply)?;
    let get_u32 =
        |offset: usize| u32::from_ne_bytes(std::array::from_fn(|index| reply[offset + index]));
    // A closed socket has no inode and reads as root's, and a missing one yields its port's listener.
    let is_open = length >= INODE_OFFSET + 4
        && reply[TYPE_OFFSET..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes())
        && reply[STATE_OFFSET] != TCP_LISTEN
        && get_u32(INODE_OFFSET) != 0;
    (is_open.then(|| get_u32(UID_OFFSET)))
        .ok_or_else(|| io::Error::other("the kernel lists no open socket for it"))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_an_open_client_has_an_account() {
        // A host may lack IPv6.
        let listeners = [
            Some(TcpListener::bind("127.0.0.1:0").unwrap()),
            TcpListener::bind("[::1]:0").ok(),
        ];
        for listener in listeners.into_iter().flatten() {
            let server = listener.local_addr().unwrap();
            let stream = TcpStream::connect(server).unwrap();
            let (_accepted, client) = listener.accept().unwrap();
            let uid = find_client_uid(Endpoints { client, server }).unwrap();
            assert_eq!(uid, rustix::process::geteuid().as_raw());
            drop(stream);
            assert!(find_client_uid(Endpoints { client, server }).is_err());
            let (client, server) = (server, SocketAddr::new(server.ip(), 1));
            assert!(find_client_uid(Endpoints { client, server }).is_err());
        }
    }
}
