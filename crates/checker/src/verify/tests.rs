//! Known-good and known-bad histories.
