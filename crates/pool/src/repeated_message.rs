//! Sends a short message as repeated datagrams, for a link that loses so many packets that TCP needs seconds for it.
//! See `journal/bugs/network/lossy-servers.md`.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::datagram::{Body, send_to_all};
use crate::node::Node;

/// Leaves room for the datagram's header in one Ethernet frame.
const PIECE_BYTES_MAX: usize = 1000;
/// All copies of a message fit the default receive buffer of a UDP socket.
const PIECE_COUNT_MAX: usize = 16;
/// A longer message is not sent.
pub const REPEATED_MESSAGE_BYTES_MAX: usize = PIECE_BYTES_MAX * PIECE_COUNT_MAX;
/// At 30% loss, one piece in 120 loses all of them.
const COPY_COUNT: usize = 4;
/// Upper bound of the remembered messages. The pieces of one arrive together.
const RECENT_MESSAGE_COUNT_MAX: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    message_id: u64,
    index: u8,
    count: u8,
    bytes: Bytes,
}

#[derive(Default)]
pub(crate) struct MessageReceiver {
    pub handle_message: OnceLock<Box<dyn Fn(Bytes) + Send + Sync>>,
    /// The id and the pieces of each, oldest first. A complete one has no pieces.
    recent_messages: Mutex<VecDeque<(u64, Vec<Option<Bytes>>)>>,
}

impl MessageReceiver {
    pub fn handle_piece(&self, piece: Piece) {
        if let Some((handle_message, message)) = self.handle_message.get().zip(self.add_piece(piece)) {
            handle_message(message);
        }
    }

    /// Returns the message that `piece` completes.
    fn add_piece(&self, Piece { message_id, index, count, bytes }: Piece) -> Option<Bytes> {
        let mut messages = self.recent_messages.lock();
        if messages.iter().all(|(id, _)| *id != message_id) {
            if messages.len() == RECENT_MESSAGE_COUNT_MAX {
                messages.pop_front();
            }
            messages.push_back((message_id, vec![None; count.into()]));
        }
        let (_, pieces) = messages.iter_mut().rfind(|(id, _)| *id == message_id)?;
        *pieces.get_mut(usize::from(index))? = Some(bytes);
        let is_complete = pieces.iter().all(Option::is_some);
        is_complete.then(|| Vec::from_iter(std::mem::take(pieces).into_iter().flatten()).concat().into())
    }
}

/// Returns no pieces if `message` is too long.
fn split_message(message_id: u64, message: &Bytes) -> impl Iterator<Item = Piece> {
    let count =
        Some(message.len().div_ceil(PIECE_BYTES_MAX)).filter(|&count| count <= PIECE_COUNT_MAX).unwrap_or(0) as u8;
    let chunks = (0..count).zip(message.chunks(PIECE_BYTES_MAX));
    chunks.map(move |(index, chunk)| Piece { message_id, index, count, bytes: message.slice_ref(chunk) })
}

pub(crate) fn send_message(node: &Arc<Node>, address: &str, message: &Bytes) {
    for piece in split_message(rand::random(), message) {
        send_to_all(node, [address; COPY_COUNT], Body::Piece(piece));
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn reordered_copies_give_each_message_once_and_lost_pieces_give_none() {
        let (receiver, rng) = (MessageReceiver::default(), &mut StdRng::seed_from_u64(1));
        for message_id in 0..200 {
            let length = rng.random_range(1..=PIECE_BYTES_MAX * PIECE_COUNT_MAX);
            let message = Bytes::from_iter((0..length).map(|_| rng.random::<u8>()));
            let mut pieces = Vec::from_iter((0..COPY_COUNT).flat_map(|_| split_message(message_id, &message)));
            pieces.shuffle(rng);
            let lost_index = rng.random_bool(0.5).then(|| pieces[0].index);
            pieces.retain(|piece| Some(piece.index) != lost_index);
            let actual = Vec::from_iter(pieces.into_iter().filter_map(|piece| receiver.add_piece(piece)));
            assert_eq!(actual, Vec::from_iter(lost_index.is_none().then_some(message)), "message_id={message_id}");
        }
        assert_eq!(receiver.recent_messages.lock().len(), RECENT_MESSAGE_COUNT_MAX);
        assert_eq!(split_message(0, &vec![0; PIECE_BYTES_MAX * PIECE_COUNT_MAX + 1].into()).count(), 0);
        assert_eq!(receiver.add_piece(Piece { message_id: 999, index: 0, count: 0, bytes: Bytes::new() }), None);
    }
}
