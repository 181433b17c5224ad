# Sustained publishing from scripts outran slot 0, and lost most messages

**Found by** an independent test of the clients, on real processes.

**Cause.** A reply left at its deadline without its messages, so nothing limited the backlog. [The outboxes then dropped it](script-message-lost-with-its-router.md), which also lost the messages of a script with an unknown outcome, or whose user had changed.

**Fix.** While a forwarding has lasted 5 s although its shards have leaders, the router has further outbound messages refused as overload.

**Cost.** One optional field of a request. A full disk at slot 0 also refuses them.

**Test.** `TestBacklogOfMessagesRefusesOnlyScriptsThatPublish`.
