# Woken clients lose the order of the pushes on a starved leader (open)

**Found by** a test of [the order of many woken clients](bug-many-woken-clients-ignore-push-order.md).

**Symptom.** The leader was paused for 0.3 s at a time while one transaction woke 300 clients, each blocked on one or two lists. 198 got another element than in Valkey. No element was lost or repeated.

**Cause.** A woken client yields to those of earlier pushes for a limited time, because one of them can wait for memory or for its socket.

**Tried.** The limit now grows with the number of woken clients. It also ends the cycles between yields by rank and yields by arrival, so removing it could deadlock a hash tag.
Only running the woken commands inside the push would be exact, which [the connections' ownership of their replies rules out](blocked-client-order.md).

**Test.** The known bug `starved_leader_ignores_push_order`.
