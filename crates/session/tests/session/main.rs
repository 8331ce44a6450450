//! Tests a session against mock servers that speak the real transport and enforce the protocol's commit rules.

mod batched_gathers;
mod commits;
mod connecting;
mod failures;
mod flow_control;
mod mock_pool;
mod reads;
mod substitutes;
mod timeouts;
mod waiting;
mod writes;
