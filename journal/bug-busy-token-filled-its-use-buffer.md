# One busy token filled its buffer of uses

**Finder.** A model-run review of the check path.

**Symptom.** None was seen in a cluster. In a unit test, 262,144 uses of one token between two reports, which are 2 s apart, made the tracker drop uses. It then reports a loss for every shard, so that no
token counts as unused since before that time. An admin token was recorded for each check of its callers, so 131,000 single checks per second on one gateway would have been enough. No answer was wrong.

**Cause.** The last byte of a token's ID selected one of 64 buffers. Their size assumed that uses spread evenly.

**Fix.** A cursor selects a buffer at random for each 256 uses, whatever their tokens.

**Test.** `TestOneBusyTokenFillsNoBuffer`. It uses the new cursor, so it was not run on the old code. The case "full buffer" of the coverage test showed the old behavior, with one token.

**Cost.** None. A processor now keeps its buffer in its cache.
