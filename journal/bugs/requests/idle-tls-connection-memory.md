# Idle TLS connections took twice `--memory`

**Found by** an independent test of the limits. 10,000 connections each sent one `ECHO` of 60 KB, and the node then held 509 MiB
with `--memory 256MiB`.

**Cause.** `crypto/tls` keeps its input buffers at the largest size that they have had.

**Fix.** When a connection has no more input, the server replaces those buffers. The same run then held 202 MiB. The package has no call
for that, so the two private fields are found by reflection, and the test fails if a release of Go changes them. The alternative was a
quarter of the connections.

**Cost.** A TLS request above 2 KiB allocates its buffer again.

**Test.** `TestIdleTLSConnectionReleasesItsBuffers`.
