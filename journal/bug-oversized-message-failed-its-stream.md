# One oversized message failed the other calls of a write stream

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** After a `WriteStream` message of over 2 MiB, the calls that were already running got no reply, so their outcome was unknown.

**Cause.** Only the end of the caller's input waited for the running calls. An error of decoding cancelled them.

**Fix.** Every error of receiving does. The stream still ends with `INVALID_ARGUMENT`, since the calls of a message that is not decoded cannot be answered.

**Test.** `TestOversizedMessageLetsTheEarlierCallsOfItsStreamFinish`, on processes. It failed before the fix.

**Cost.** None.
