# One library for pools, links and faults

## Problem

Thirteen Python files started servers. There were three classes named `LocalPool`, six ways to start a server as a child, five to
enter a network namespace, and three to limit links. `bench/` had eleven drivers, and one of them, the Fortran comparison, no longer compiled.

## Design

[`harness/`](../harness/README.md) has one job per module and needs only the standard library, so that a benchmark runs with the
binaries of an earlier release and without its Python package. `bench/run` imports only the subcommand that it runs.

- **Differences in timing stay explicit.** The callers polled every 10, 20, 100 or 200 ms, ended mounts in three ways, and gave HTB
  different ceiling bursts. Each of these can move a race window, so they became parameters instead of one value.
- **`HarnessError` is no `RuntimeError`.** A case that accepts a `RuntimeError` as a refusal would otherwise accept its own failed assertion.
- **Two link models remain.** Loopback queues select by port, so they miss a server's own connections, but need no namespace per host.
  Rebuild and rack faults need those connections limited, and use a router. The third model, a bridge with TBF, was deleted:
  `bench/run rebuild --link-mbit` now has HTB with the same rate and 2 MiB queues, and a burst of 256 KiB instead of 128.
- **The audit shares the faults, not the checks.** Its checkers still use no code of the cases.

## Size

The library has about 1,550 lines, and its users lost about 1,400. The duplicates were short, and untyped in the cases, so types, module
headers and the driver's table outweigh them. The wrong guess was that thirteen copies would shrink to a fraction.

## Verification

A sample of 55 cases, chosen to call each module, gave their expected results, and so did an audit with eight network, process and disk
faults. One case first failed, because it read an attribute that had moved: the cases have no static types.
