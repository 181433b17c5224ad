# `cluster up --tls-ca` timed out with `plaintext_clients`

The documented command waited for three minutes and then stopped every process.

**Cause.** Its readiness probes used TLS on plaintext ports.

**Fix.** They use no TLS if the nodes run with `--plaintext-clients`.

**Test.** `TestReadinessProbesUseNoTLSForPlaintextClients`.
