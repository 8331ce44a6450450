//! Tests of several hosts in one process, on a virtual clock, with the real pool service state machine.

mod admission;
mod backup_reads;
mod commits;
mod cross_group;
mod failover;
mod fuzzing;
mod links;
mod maintenance;
mod origins;
mod quota;
mod requests;
mod restore;
mod time_limits;
