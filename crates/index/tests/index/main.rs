//! Tests of the index through its public interface.

mod aggregation;
mod archive;
mod commits;
mod fixtures;
mod model;
mod properties;
mod queries;
mod stripes;
