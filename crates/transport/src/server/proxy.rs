//! Carries the tunnel of a client that cannot connect to another server.

use epochstore_protocol::{Error, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, copy_buf};
use tokio::net::TcpStream;

use super::{Server, Service};
use crate::credential::Identity;
use crate::descriptors::OPEN_SOCKETS;
use crate::dial::{PacketSize, connect_address};
use crate::resolver::refresh_address;
use crate::socket::convert_io_error;

/// The buffer of each direction.
const BUFFER_BYTES: usize = 32 << 10;

impl<S: Service> Server<S> {
    /// Copies bytes between `client` and the server at `address`, until either closes its connection.
    pub(super) async fn serve_tunnel(&self, client: &mut TcpStream, identity: Identity, address: &str) -> Result<()> {
        self.service.check_readiness()?;
        identity.check_validity(&*self.service)?;
        self.service.verify_registration(&identity.claims, identity.issuer.map(|issuer| issuer.id)).await?;
        if !self.service.is_reachable_server(address) {
            return Err(Error::PermissionDenied(format!("a tunnel to {address:?}, which is no reachable server")));
        }
        let _permits = (self.clients.admit_connection()?, self.clients.admit_connection()?, OPEN_SOCKETS.add_socket());
        let mut early_bytes = Vec::new();
        let mut limited_client = (&mut *client).take(BUFFER_BYTES as u64);
        let (mut server, _) = tokio::select! {
            result = connect_address(address, identity.claims.role, PacketSize::Full) => {
                result.inspect_err(|_| refresh_address(address))?
            }
            // A client sends only its `Hello` before the server answers. Once it has left, the connect would only add load.
            result = limited_client.read_to_end(&mut early_bytes) => return result.map(drop).map_err(convert_io_error),
        };
        server.write_all(&early_bytes).await.map_err(convert_io_error)?;
        let ((client_reader, client_writer), (server_reader, server_writer)) = (client.split(), server.split());
        let copy_bytes =
            async |reader, mut writer| copy_buf(&mut BufReader::with_capacity(BUFFER_BYTES, reader), &mut writer).await;
        let result = tokio::select! {
            result = copy_bytes(client_reader, server_writer) => result,
            result = copy_bytes(server_reader, client_writer) => result,
        };
        result.map(drop).map_err(convert_io_error)
    }
}
