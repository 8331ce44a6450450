//! Tests of the index through its public interface.

mod aggregation;
mod commits;
mod fixtures;
mod model;
mod properties;
mod queries;
mod stripes;
