# With reads from followers, redis-py and valkey-go reorder a pipeline without any fault (open)

**Found by** an independent test of the stock clients. Of 200 pipelines of `GET`, `INCR` and `GET`, redis-py with `load_balancing_strategy` reordered 66, and valkey-go with `SendToReplicas` all.
With Valkey Cluster 9.1 they reordered 83 and 200.

**Cause.** Both route each command of a pipeline on its own, and write to all nodes before they read a reply. The reads and writes are then concurrent requests on unrelated connections.

**No fix.** Nothing in those requests tells a node their order. It could only hide the followers from these libraries' slot maps. That would disable the option, and leave redis-py no node to ask after the leader of a single shard has died.

**Test.** The known-bug script `replica_reads_reorder_pipeline`. It also checks that a transaction keeps the order in both clients.
