//! Servers as users name them: on the command line, and in `servers.txt`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context as _, Result, ensure};
use encoding_rs_io::DecodeReaderBytes;
use epochstore_client::NewServer;
use epochstore_server::DEFAULT_PORT;

use crate::host_list::{expand_ranges, find_ranges, split_host_list};

/// A lower port after a host name is more likely the process count of an MPI host list.
const NAMED_PORT_MIN: u16 = 1025;

/// `HOST[:PORT][@FAULT_DOMAIN]`. An IPv6 address is in brackets.
#[derive(Clone, Debug, PartialEq)]
pub struct ServerSpecification {
    pub host: String,
    pub port: u16,
    pub fault_domain: String,
}

impl FromStr for ServerSpecification {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (address, fault_domain) = match text.split_once('@') {
            Some((address, fault_domain)) => (address.trim(), Some(fault_domain.trim())),
            None => (text.trim(), None),
        };
        let describe_syntax = || format!("expected one HOST[:PORT][@FAULT_DOMAIN], got {text:?}");
        let (host, port) = match address.rsplit_once(':') {
            Some((host, port)) if !address.ends_with(']') => {
                ensure!(port.bytes().all(|byte| byte.is_ascii_digit()), describe_syntax());
                (host, port.parse().unwrap_or(0))
            }
            _ => (address, DEFAULT_PORT),
        };
        ensure!(port != 0, "the port in {text:?} must be from 1 to 65535");
        let is_name = host.chars().all(|character| character.is_ascii_alphanumeric() || "-._".contains(character));
        let is_host_valid = !host.is_empty() && (is_name || format!("{host}:{port}").parse::<SocketAddr>().is_ok());
        ensure!(is_host_valid, describe_syntax());
        let fault_domain = fault_domain.unwrap_or(host);
        // Trailing text would otherwise make a fault domain of its own, and placement would overrate the redundancy.
        let is_allowed = |character: char| character.is_alphanumeric() || "-._:/=[]".contains(character);
        ensure!(
            fault_domain == host || (fault_domain.chars().all(is_allowed) && !fault_domain.contains("//")),
            "the fault domain in {text:?} must be one word of letters, digits and -._:/=; a comment starts with \" #\""
        );
        Ok(Self { host: host.to_owned(), port, fault_domain: fault_domain.to_owned() })
    }
}

/// Comma-separated servers, whose addresses may have Slurm's ranges: `n[01-20,31]:7400@rack1`.
#[derive(Clone, Debug)]
pub struct ServerList(Vec<ServerSpecification>);

impl FromStr for ServerList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        // In `a,b@rack1`, the fault domain may be meant for the whole list, as after Slurm's `$SLURM_NODELIST`.
        let mut later_entries = split_host_list(text).skip_while(|entry| entry.contains('@'));
        if let Some(entry) = later_entries.next() {
            ensure!(
                !later_entries.any(|other| other.contains('@')),
                "{entry:?} has no fault domain, but a later entry of the list has; write @FAULT_DOMAIN after each entry"
            );
        }
        Ok(Self(split_host_list(text).map(expand_servers).collect::<Result<Vec<_>>>()?.concat()))
    }
}

pub fn join_server_lists(lists: Vec<ServerList>) -> Vec<ServerSpecification> {
    lists.into_iter().flat_map(|list| list.0).collect()
}

fn expand_servers(pattern: &str) -> Result<Vec<ServerSpecification>> {
    let (addresses, fault_domain) = pattern.split_at(pattern.find('@').unwrap_or(pattern.len()));
    let addresses = expand_ranges(addresses)?;
    ensure!(
        addresses.len() == 1 || find_ranges(fault_domain).is_none(),
        "the fault domain in {pattern:?} cannot have a range; write one entry per fault domain"
    );
    addresses.iter().map(|address| format!("{address}{fault_domain}").parse()).collect()
}

/// Refuses MPICH's `HOST:PROCESS_COUNT`.
pub fn check_ports(servers: &[ServerSpecification]) -> Result<()> {
    for server in servers.iter().filter(|server| server.get_listen_address().ip().is_unspecified()) {
        ensure!(
            server.port >= NAMED_PORT_MIN,
            "{} looks like a process count of an MPI host list; omit it, or pass --allow-low-ports if it is a port",
            server.get_address()
        );
    }
    Ok(())
}

impl ServerSpecification {
    pub fn get_address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    pub fn to_new_server(&self) -> NewServer {
        NewServer { address: self.get_address(), fault_domain: self.fault_domain.clone() }
    }

    /// A server with an IP address binds only that address. One with a host name binds all interfaces, of IPv4 and IPv6.
    pub fn get_listen_address(&self) -> SocketAddr {
        let is_loopback = self.host.eq_ignore_ascii_case("localhost");
        let interface: IpAddr = if is_loopback { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        self.get_address().parse().unwrap_or(SocketAddr::new(interface, self.port))
    }
}

/// Refuses a repeated server, and a fault domain that differs only in case from another or from one of `pool_domains`.
pub fn validate_servers<'a>(
    servers: &'a [ServerSpecification],
    pool_domains: impl IntoIterator<Item = &'a str>,
) -> Result<()> {
    let mut addresses = BTreeSet::new();
    let mut spellings: BTreeMap<_, _> = pool_domains.into_iter().map(|name| (name.to_lowercase(), name)).collect();
    for server in servers {
        let (address, fault_domain) = (server.get_address(), server.fault_domain.as_str());
        ensure!(addresses.insert(address.to_ascii_lowercase()), "server {address} is listed twice");
        let spelling = *spellings.entry(fault_domain.to_lowercase()).or_insert(fault_domain);
        ensure!(
            spelling == fault_domain,
            "fault domain {fault_domain:?} of server {address} differs only in case from {spelling:?}; use one spelling"
        );
    }
    Ok(())
}

/// Reads a file with one server per line, in UTF-8 or in UTF-16 with a byte order mark.
pub fn load_server_list(path: &Path) -> Result<Vec<ServerSpecification>> {
    let load_file = || parse_server_list(File::open(path)?);
    load_file().with_context(|| format!("server list {}", path.display()))
}

fn parse_server_list(input: impl Read) -> Result<Vec<ServerSpecification>> {
    let text = io::read_to_string(DecodeReaderBytes::new(input))?;
    ensure!(!text.contains('\0'), "the encoding must be UTF-8, or UTF-16 with a byte order mark");
    let mut servers = Vec::new();
    for (index, line) in text.lines().flat_map(|line| line.split('\r')).enumerate() {
        let entry = strip_comment(line).trim();
        if !entry.is_empty() {
            servers.extend(expand_servers(entry).with_context(|| format!("line {}", index + 1))?);
        }
    }
    ensure!(!servers.is_empty(), "the file lists no server");
    validate_servers(&servers, [])?;
    Ok(servers)
}

/// A `#` inside a word starts no comment: `rack#1` and `rack#2` must not become one fault domain.
fn strip_comment(line: &str) -> &str {
    let mut prefixes = line.match_indices('#').map(|(offset, _)| &line[..offset]);
    prefixes.find(|prefix| prefix.is_empty() || prefix.ends_with(char::is_whitespace)).unwrap_or(line)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_specifications_have_defaults_and_are_validated() {
        for (text, address, fault_domain, listen) in [
            ("store1", "store1:7400", "store1", "[::]:7400"),
            ("127.0.0.2:9@rack-a", "127.0.0.2:9", "rack-a", "127.0.0.2:9"),
            ("[::1]", "[::1]:7400", "[::1]", "[::1]:7400"),
            ("localhost:9@", "localhost:9", "", "127.0.0.1:9"),
        ] {
            let server: ServerSpecification = text.parse().unwrap();
            assert_eq!((server.get_address().as_str(), server.fault_domain.as_str()), (address, fault_domain));
            assert_eq!(server.get_listen_address().to_string(), listen);
        }
        for text in ["", ":9", "node:0", "node:65536", "node:x", "::1", "a b", "node@a\nb"] {
            assert!(text.parse::<ServerSpecification>().is_err(), "{text:?}");
        }
    }

    #[test]
    fn ranges_are_expanded_and_process_counts_are_refused() {
        let parse_list = |text: &str| text.parse::<ServerList>().map(|list| list.0);
        for (text, expected) in [
            ("n[08-10,2]:9@r,m", "n08:9@r,n09:9@r,n10:9@r,n2:9@r,m"),
            ("r[1-2]n[9-10],[::1]:9", "r1n9,r1n10,r2n9,r2n10,[::1]:9"),
            ("10.0.0.[1-2]", "10.0.0.1,10.0.0.2"),
        ] {
            let expected: Vec<ServerSpecification> = expected.split(',').map(|entry| entry.parse().unwrap()).collect();
            assert_eq!(parse_list(text).unwrap(), expected);
        }
        for text in
            ["n[]", "n[2-1]", "n[1-]", "n[a-b]", "n[1-2", "n[0-4294967295]", "n[1-4]@r[1-2]", "a,b@r", "a@r,b[1-2],c@s"]
        {
            assert!(parse_list(text).is_err(), "{text:?}");
        }
        assert_eq!(parse_server_list(&b"n[1-3]@r\n"[..]).unwrap(), parse_list("n1@r,n2@r,n3@r").unwrap());
        assert!(check_ports(&parse_list("n1:64").unwrap()).is_err());
        check_ports(&parse_list("n1,n2:7500,10.0.0.1:64").unwrap()).unwrap();
    }

    #[test]
    fn edited_lists_give_the_same_servers() {
        let expected = parse_server_list(&b"a:1@rack1\nb@rack1\nc\n"[..]).unwrap();
        let text = "\u{feff}# servers\n\n\ta:1@rack1  # new disk @ slot #2\n \t\nb\t@ rack1\u{a0}\n  #d@rack2\nc\t#";
        for line_ending in ["\n", "\r\n", "\r"] {
            let text = text.replace('\n', line_ending);
            let little_endian = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
            let big_endian = text.encode_utf16().flat_map(u16::to_be_bytes).collect();
            for bytes in [little_endian, big_endian, text.into_bytes()] {
                assert_eq!(parse_server_list(&bytes[..]).unwrap(), expected);
            }
        }
    }

    #[test]
    fn ambiguous_lists_are_refused_with_the_cause() {
        for (text, cause) in [
            ("a@r\nb@r new disk", "line 2: the fault domain in \"b@r new disk\""),
            ("a@r#1", "fault domain"),
            ("a@r;note", "fault domain"),
            ("a@r//note", "fault domain"),
            ("a@r,b@r", "fault domain"),
            ("a@r\u{200b}", "\\u{200b}"),
            ("a:1\track1", "expected one HOST"),
            ("a@r\nA:7400@r", "listed twice"),
            ("a@rack\nb@Rack", "only in case"),
            ("a\0\n\0", "UTF-16"),
            ("# a\n", "no server"),
        ] {
            let message = format!("{:#}", parse_server_list(text.as_bytes()).unwrap_err());
            assert!(message.contains(cause), "{text:?}: {message}");
        }
    }
}
