# Writes to a stalled shard blocked those to the others

**Found by** a model's investigation of a [flaky test](flaky-tests.md).

**Symptom.** While thousands of writes waited for a shard with stalled disks, a write to a healthy shard was refused because "the CPUs are saturated".

**Cause.** A write keeps its share of the [CPU limiter](overload.md) until it is answered. On a busy machine the limit does not grow, so the waiting writes held all of it.

**Fix.** Once a shard has answered no write for 200 ms, those that wait for it give their shares up, and so does each new one. The shard's backlog still bounds their memory.

Giving the share up when a write is sent is simpler. But then the limiter would no longer pace the store in the same process, which does most of a write's work.

A request can also wait before it is sent: to read a lifetime or an alias, or to charge a revocation. It gives its share up once one such step has taken 200 ms
(`TestWriteThatWaitsBeforeItIsSentGivesUpItsShareOfTheCPUs`, which failed before).

**Test.** `TestWriteToAStalledShardGivesUpItsShareOfTheCPUs`. It failed before the fix. `TestStalledShardDoesNotStopAWriteStream` needs a busy machine to show it: it passed 8 of 8 runs without the fix. Starting its 4,097 writes can itself saturate the CPUs, which failed 1 of 17 runs with the race detector, so it repeats a healthy write that gets that refusal. It fails on the fourth refusal that comes over 1.2 s after the first, or if any write times out before the healthy shard's commit. With the limit held at its minimum, as on a busy machine, it failed 2 of 2 runs without the fix and passed 5 of 5 with it. It repeats an attempt only if the gateway was cut off from a leader, or no write waited.

**Cost.** Two lock operations and one allocation for each part of a write.
