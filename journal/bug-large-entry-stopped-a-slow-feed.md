# One large entry stopped a vault copy on a slow link

**Found by** a model-run review of the feed, and shown on processes with a proxy of 3 MB/s.

**How it showed.** One batch rotated 13 tokens with 1 MB documents. Thirty seconds later the copy had not caught up. The same rotations in 13 requests were archived.

**Cause.** The vault ends a stream that gives no message for 3 s, and gRPC shows nothing of an incomplete message. Every attempt started the same entry again.

**Fix.** Stores and copies announce the size of a batch above 256 KiB in a message without entries. The vault waits one more second for each 256 KiB of it.
A longer timeout for all messages would have delayed the change to another store after every stall.

That alone did not end the stall on processes. The vault's polls shared the feed's connection, and one that times out after a second ends the store's streams. They now have their own connection, and three of three runs caught up.

**Test.** `TestLargestEntryArrivesOverASlowLink`. No automated test covers the separate connection.

**Cost.** One more connection from each vault node to each store. A source that stalls inside the largest entry is left after up to a minute. Both sides must be upgraded; an earlier release ignores the announcement.
