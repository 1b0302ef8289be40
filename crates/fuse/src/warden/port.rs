//! The port at which a leader finds a mount's warden (`warden/leader_link`).
//!
//! The node, the warden and the sentinel all hold its socket. So it stays open if the warden is killed, until the last of them
//! has ended, and the kernel accepts any leader's connection meanwhile. Only a warden that has done its work closes it sooner.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::os::fd::OwnedFd;

use rustix::net::{self, AddressFamily, Shutdown, SocketFlags, SocketType};

/// A socket for IPv4 and one for IPv6. They are handed down before the warden learns which it needs.
pub struct Port(pub [OwnedFd; 2]);

impl Port {
    pub fn new() -> io::Result<Self> {
        let socket = |family| net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None);
        // A kernel may lack IPv6.
        let second = socket(AddressFamily::INET6).or_else(|_| socket(AddressFamily::INET));
        Ok(Self([socket(AddressFamily::INET)?, second?]))
    }

    /// The kernel chooses its number.
    pub fn open(&self, at: IpAddr) -> io::Result<TcpListener> {
        let socket = &self.0[usize::from(at.is_ipv6())];
        // Or a leader that lost power would leave its connection here for ever.
        net::sockopt::set_socket_keepalive(socket, true)?;
        net::bind(socket, &SocketAddr::new(at, 0))?;
        net::listen(socket, u16::MAX.into())?;
        Ok(socket.try_clone()?.into())
    }

    /// For all who hold it.
    pub fn close(&self) {
        self.0.iter().for_each(|socket| _ = net::shutdown(socket, Shutdown::Both));
    }
}
