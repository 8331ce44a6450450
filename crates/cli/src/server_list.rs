//! Servers as users name them: on the command line, and in `servers.txt`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context as _, Result, ensure};
use encoding_rs_io::DecodeReaderBytes;
use epochstore_client::NewServer;
use epochstore_server::DEFAULT_PORT;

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

impl ServerSpecification {
    pub fn get_address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    pub fn to_new_server(&self) -> NewServer {
        NewServer { address: self.get_address(), fault_domain: self.fault_domain.clone() }
    }

    /// A server with an IP address binds only that address. One with a host name binds all IPv4 interfaces.
    pub fn get_listen_address(&self) -> SocketAddr {
        let is_loopback = self.host.eq_ignore_ascii_case("localhost");
        let interface = if is_loopback { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        self.get_address().parse().unwrap_or(SocketAddr::new(IpAddr::V4(interface), self.port))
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
            servers.push(entry.parse().with_context(|| format!("line {}", index + 1))?);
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
            ("store1", "store1:7400", "store1", "0.0.0.0:7400"),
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
