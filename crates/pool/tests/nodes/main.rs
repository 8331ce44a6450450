//! Real pool nodes, with their threads, files and sockets, on a loopback address.

mod cluster;
mod detection;
mod old_state;
mod requests;
mod voters;
