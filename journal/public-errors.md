# Public errors

## Problem

One enum served the disk, the wire and applications. Nine of its 24 variants, such as `StaleMap`, never reach an application, so
the C and Python bindings ended their mappings with a wildcard, which would also have hidden a new public variant.

## Options

| option | verdict |
|---|---|
| Nest the nine variants in one `Internal` variant of the same enum | Not built. Group logs and the pool service's snapshots store errors by variant index, so this needs a second, flat enum for the released formats. |
| Fields instead of messages, such as `NotFound { kind, name }` | Not built. The pool service stores its refusals as text with their retry tokens, so released snapshots could not fill the fields. It would also break every `NotFound(_)` pattern, and no caller needs more than the variant. |
| A public enum in `client`, with conversions | Chosen. No format changes, and programs that match the documented variants still compile. |

The cost is a second list of 15 variant names. The messages are written once, in `protocol`. A reply that should not escape
becomes `Internal` instead of `Unavailable`, so that `epochstore check` still reports a stale map that reaches a client (P4).

## Left

Twelve public variants carry only a message. Only the checkers read one, to verify that a refusal names its resource.
`PoolFile::load` and `Pool::get_session` still return the protocol's error, which `?` converts.
