// Package wire defines the frames of a shard stream and their binary codec. It has no I/O.
//
// # Opening a stream
//
// A shard stream is a connection to a node's client port. The client sends AUTH if it has credentials, and then the
// command of AppendUpgrade. After the reply "+OK", both ends exchange only frames. The node's first frame is a ShardState.
// A Login frame binds a principal index to a user, so one stream serves all users of a router.
//
// # Frames
//
// A frame has a header of 4 bytes (the body's length in 24 bits, little-endian, and the FrameType) and a body in the wire
// format of Protocol Buffers. A decoder skips unknown fields and a receiver skips unknown frame types, so a later version can
// add optional ones. Anything that a receiver must not ignore needs a new Mode, Status or Version.
//
// # Calls
//
// Each Request gets exactly one final Reply with its CallID, also after a Cancel. Requests are independent: the node may run and
// answer them in any order. A caller that needs an order waits for the earlier reply.
//
// A Reply holds the results of a prefix of the request's commands. Its Status concerns the first command without a result. No
// command after that one was executed. With StatusOK and at least one result, the node may also end a pipeline early, for
// example to bound the reply; the rest was not executed.
//
// # Exactly once
//
// A request that may write has a RequestID, and the client sends each sequence number once. A command with effects commits its
// result in the same log entry, together with the results of the request's earlier commands that are not stored yet.
//
// A client that cannot expect the reply any longer, or gets an unknown outcome, sends ModeFence with the same RequestID to the
// leader of the same shard. The leader stops the attempt or waits for it, commits that the sequence is fenced, and answers
// StatusFenced with the stored results. The client sends the remaining commands under a new sequence, to whichever shard owns
// the slot by then. A fence is subject to no check of ownership, overload, disk space or permissions: the secret RouterID authorizes it.
//
// No command takes effect after its sequence is fenced, or is below a LowestUnresolved that the shard has committed. The shard may drop
// such lower rows. It may also evict all rows of a router, and then raises its eviction horizon to the last log index that changed them.
// A request or fence whose row may have been evicted, which requires a SinceIndex below the horizon, gets StatusEvicted.
//
// # Large payloads and flow control
//
// A frame carries at most MaxChunkBytes of payload, and the sender interleaves the chunks of different calls.
//
// A larger request is announced by a Request with PayloadBytes and no Payload. The node claims the memory and sends a Credit, or
// refuses with a Reply. The client then sends Data frames as far as its credit reaches.
//
// A larger reply is a Reply with HasMore, followed by Data frames. The node may send InitialReplyCredit bytes of a call's payload,
// and more as Credit frames arrive. Only the last result may extend beyond InitialReplyCredit. An empty Data frame before the last one
// reports that the node is computing the next part.
//
// Both ends always read. A node without memory for a request refuses it.
package wire
