# A node whose log reader had ended died at the next failure of another

**Found by** an independent model-run test, which killed the reader of one node's stderr and then another node.

**Symptom.** The first node died of SIGPIPE when it logged the second one's failure, so one machine's failure took two zones.

**Cause.** The Go runtime ends a process on a broken pipe at descriptor 1 or 2, even if it inherited SIGPIPE as ignored, unless the program itself ignores the signal. A healthy node logs almost nothing, so the fault stayed hidden until the worst moment.
SIGHUP, which a closed terminal or a log rotation tool sends, likewise ended a node without a handover.

**Fix.** Nodes, vault nodes and agents ignore both signals. Other commands keep the default, so `tessaly account list | head` still ends.

**Test.** `TestNodeDoesNotDependOnTheReaderOfItsLog/closed_pipe`.

**Cost.** A server in the foreground of a terminal survives the closing of that terminal.
