# Peer transport: HTTP for control, raw streams for data

## Problem

Nodes and controllers need perhaps thirty request types, plus Raft and bulk streams, on one port, with
mutual TLS, a version check and a cluster identity check on all of them.

## Options (chosen by reasoning; none of the others was built)

- **gRPC.** Needs generated code and a toolchain beyond Go, and puts HTTP/2 framing and a writer goroutine
  between Raft and the socket. T1 is three commits and two hops, so hand-offs on that path count.
- **An own multiplexed protocol.** Plumbing that is not particular to this product.
- **`net/http` with JSON for control, and `Upgrade` to a bare `net.Conn` for Raft and bulk data.** Chosen.
  Identity and version are checked once, in one middleware. The data path has no layer above TCP or TLS.

JSON is too slow for the cutover, so the cutover's messages use a stream that is already open.

A replica is identified by its advertised peer address. A replaced disk then needs no new configuration, and
Raft member IDs, which must never be reused, stay inside package `replica`.
