//! The choice of loopback ports.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use epochstore_protocol::{Error, Result};

/// Lower ports are left to well-known services.
const AUTOMATIC_PORT_MIN: u16 = 20_000;
const DEFAULT_EPHEMERAL_PORTS: RangeInclusive<u16> = 32_768..=60_999;

/// Keeps other clusters from choosing a port while its server is not running. It is an abstract Unix socket, which the
/// kernel releases when this process ends.
#[derive(Debug)]
pub(crate) struct PortReservation {
    pub(crate) port: u16,
    _socket: UnixDatagram,
}

/// Reserves `count` consecutive ports from `base_port`, or else free ports that no outgoing connection can take.
pub(crate) fn reserve_ports(count: usize, base_port: Option<u16>) -> Result<Vec<PortReservation>> {
    let Some(base_port) = base_port else { return reserve_automatic_ports(count) };
    if base_port == 0 || usize::from(base_port) + count > 1 << 16 {
        return Err(Error::InvalidArgument(format!(
            "{count} ports from base_port={base_port} are not within 1 to 65535"
        )));
    }
    let reserve = |port| {
        reserve_port(port)
            .map_err(|error| Error::Io(format!("cannot use port {port}: {error}; choose another base port")))
    };
    (base_port..=u16::MAX).take(count).map(reserve).collect()
}

fn reserve_automatic_ports(count: usize) -> Result<Vec<PortReservation>> {
    let ephemeral_ports = read_ephemeral_ports().unwrap_or(DEFAULT_EPHEMERAL_PORTS);
    let (fallback_ports, mut ports): (Vec<u16>, Vec<u16>) =
        (AUTOMATIC_PORT_MIN..=u16::MAX).partition(|port| ephemeral_ports.contains(port));
    // A random start makes it unlikely that a stopped cluster's ports are taken.
    let start_index = rand::random_range(0..=ports.len());
    ports.rotate_left(start_index);
    let candidates = ports.into_iter().chain(fallback_ports);
    let reservations: Vec<_> = candidates.filter_map(|port| reserve_port(port).ok()).take(count).collect();
    if reservations.len() < count {
        return Err(Error::Unavailable(format!("found {} of {count} free loopback ports", reservations.len())));
    }
    Ok(reservations)
}

fn reserve_port(port: u16) -> std::io::Result<PortReservation> {
    let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("epochstore-port-{port}"))?)?;
    // A child that another thread forks keeps these probes open until it executes, which is long before a server binds.
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
    UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
    Ok(PortReservation { port, _socket: socket })
}

fn read_ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut numbers = text.split_whitespace().map(str::parse);
    Some(numbers.next()?.ok()?..=numbers.next()?.ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_and_out_of_range_ports_are_refused() {
        let reservations = reserve_ports(3, None).unwrap();
        let port = reservations[0].port;
        assert!(reserve_ports(1, Some(port)).unwrap_err().to_string().contains(&format!("port {port}")));
        assert!(matches!(reserve_ports(2, Some(u16::MAX)), Err(Error::InvalidArgument(_))));
        assert!(matches!(reserve_ports(1, Some(0)), Err(Error::InvalidArgument(_))));
    }
}
