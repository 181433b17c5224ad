# An outage of slot 0 of over 20 s reorders the messages of one connection (open)

**Found by** an independent test of the fixes of messages, on real processes.

**Cause.** The [connection's queue](outage-reorders-script-messages.md) drops a message after 20 s, and a handover does not carry it. The message's slot then forwards it, without regard to other slots.

**Not attempted.** A longer queue alone does not help, because each slot forwards its own messages after 20 to 40 s. The outboxes would have to store each message's predecessor, which can form a [cycle](script-message-passes-its-pipeline.md) with the order of the slots.

**Test.** `long_outage_reorders_script_messages` in `test/knownbugs`.
