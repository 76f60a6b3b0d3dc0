# Two processes of one store superseded each other

**Found by** a model-run review of the code.

**How it showed.** A store was started on a second host while its first process still ran. The first one exited, as it should. Restarted, it had a higher incarnation, which stopped the second. Under a supervisor that would never end.

**Cause.** Peers accepted the highest incarnation from any process, also one that they do not dial.

**Fix.** A process that knows that it was superseded says so. Before a peer accepts its incarnation, it calls the store's address, and refuses if another process answers there. The refused one exits and says why.

**Other options.** Checking every new incarnation would keep a second host out for as long as one peer still reaches the first.

**Test.** `TestRestartedDuplicateDoesNotSupersedeTheProcessAtTheAddress`, on hosts in one process. It was not run under systemd.

**Cost.** One call of at most 3 s for each peer, after such a restart.
