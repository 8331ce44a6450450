//! Three clients draw tickets through two servers that merge requests, while the pool service changes its leader.
//!
//! A deposed leader still receives requests. It can confirm its leadership only before its successor is elected.

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

/// The term and the sequence number. The default is below every ticket.
type Ticket = (u8, u8);

const TERM_COUNT: usize = 2;
const SERVER_COUNT: usize = 2;
/// The server of each client.
const CONTACTS: [usize; 3] = [0, 0, 1];

const ORDERED: &str = "a ticket is above every ticket that was received before it was requested";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ConfirmLeadership,
    TermInTicket,
    RoundStartsAfterRequest,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct TicketModel {
    removed_rule: Option<Rule>,
}

/// A pending request has the highest ticket that any client had received at its start.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Client {
    #[default]
    Idle,
    Waiting(Ticket),
    InRound(Ticket),
    Answered(Ticket),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Round {
    #[default]
    Idle,
    Sent,
    Confirmed {
        term: usize,
    },
    Answered(Ticket),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct State {
    term: usize,
    ticket_counts: [u8; TERM_COUNT],
    rounds: [Round; SERVER_COUNT],
    server_tickets: [Ticket; SERVER_COUNT],
    clients: [Client; CONTACTS.len()],
    highest_received: Ticket,
    is_order_violated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Request(usize),
    /// The next step of a server's round. A request goes to the leader of `term`.
    Advance {
        server: usize,
        term: usize,
    },
    FailRound(usize),
    Elect,
}

impl State {
    fn iter_clients(&mut self, server: usize) -> impl Iterator<Item = &mut Client> {
        self.clients.iter_mut().zip(CONTACTS).filter(move |(_, contact)| *contact == server).map(|(client, _)| client)
    }
}

impl TicketModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn advance_round(&self, state: &mut State, server: usize, term: usize) -> Option<Round> {
        if state.rounds[server] == Round::Idle || !self.has_rule(Rule::RoundStartsAfterRequest) {
            for client in state.iter_clients(server) {
                if let Client::Waiting(minimum) = *client {
                    *client = Client::InRound(minimum);
                }
            }
        }
        match state.rounds[server] {
            Round::Idle => {
                state.iter_clients(server).any(|client| matches!(client, Client::InRound(_))).then_some(Round::Sent)
            }
            Round::Sent => {
                (term == state.term || !self.has_rule(Rule::ConfirmLeadership)).then_some(Round::Confirmed { term })
            }
            Round::Confirmed { term } => {
                state.ticket_counts[term] += 1;
                let leadership = if self.has_rule(Rule::TermInTicket) { term as u8 } else { 0 };
                Some(Round::Answered((leadership, state.ticket_counts[term])))
            }
            Round::Answered(ticket) => {
                let (ticket, mut is_order_violated) = (ticket.max(state.server_tickets[server]), false);
                for client in state.iter_clients(server) {
                    if let Client::InRound(minimum) = *client {
                        is_order_violated |= ticket <= minimum;
                        *client = Client::Answered(ticket);
                    }
                }
                state.is_order_violated |= is_order_violated;
                (state.server_tickets[server], state.highest_received) = (ticket, ticket.max(state.highest_received));
                Some(Round::Idle)
            }
        }
    }
}

impl Model for TicketModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..CONTACTS.len()).map(Action::Request).chain([Action::Elect]));
        for server in 0..SERVER_COUNT {
            actions.extend((0..=state.term).map(|term| Action::Advance { server, term }));
            actions.push(Action::FailRound(server));
        }
    }

    fn next_state(&self, last_state: &State, action: Action) -> Option<State> {
        let mut state = *last_state;
        match action {
            Action::Request(client) if state.clients[client] == Client::Idle => {
                state.clients[client] = Client::Waiting(state.highest_received);
            }
            Action::Advance { server, term } => state.rounds[server] = self.advance_round(&mut state, server, term)?,
            // A lost answer would only skip a sequence number.
            Action::FailRound(server) if !matches!(state.rounds[server], Round::Answered(_)) => {
                state.rounds[server] = Round::Idle;
            }
            Action::Elect if state.term + 1 < TERM_COUNT => state.term += 1,
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ORDERED, |_, state: &State| !state.is_order_violated),
            Property::sometimes("two clients share a ticket", |_, state: &State| {
                matches!(state.clients[0], Client::Answered(_)) && state.clients[0] == state.clients[1]
            }),
            Property::sometimes(
                "a deposed leader is about to issue a ticket after its successor",
                |_, state: &State| state.rounds.contains(&Round::Confirmed { term: 0 }) && state.ticket_counts[1] > 0,
            ),
        ]
    }
}

#[test]
fn tickets_ascend_across_leaders() {
    assert_properties(TicketModel { removed_rule: None });
}

#[test]
fn removing_any_rule_yields_a_counterexample() {
    for rule in [Rule::ConfirmLeadership, Rule::TermInTicket, Rule::RoundStartsAfterRequest] {
        assert_counterexample(TicketModel { removed_rule: Some(rule) }, ORDERED);
    }
}
