# A denied certificate and a removed node kept their access

**Found by** a model-run trial of the deployment guide.

**Symptom.** After the documented denial, an operator certificate still exported accounts through the documented self-joining gateway, and the status was
healthy. After the documented removal of a node, its files started a gateway that read and wrote everything.

**Cause.** A denial was a property of one node's file, and the gateway's example had none. The stores accepted any node certificate, member or not.

**Options for the denial.**

| Option | Result |
|---|---|
| Add the key to the example | Every deployed gateway would keep the hole, and an autoscaled one starts with the list of its image. |
| Let the stores check the caller of a read, as they do for a write | Checks never reach a store. |
| Commit the list in the metadata group | It needs a leader during an incident, a command, and a rule for which file wins. |
| Take the union of the stores' files from the probes (chosen) | The documented procedure stays, and a withdrawn entry ends once no file has it. |

A probe carries the hash of the list that the caller has, so the entries travel only after a change. A gateway has them before it knows the time, and so
before its first answer. A node passes on only its own file. It forgets the list of a peer that has been silent for a minute while another answers, because an
entry that rejects its own source could otherwise never be withdrawn. A node whose file lacks an entry reports a problem.

**The removal.** The topology lists the removed names, and the node server refuses them, on open streams too. They may still probe, read the status and report
last uses, so a removed node learns of its removal and `cluster status` works through it. Refusing every non-member would also have covered nodes that
were removed earlier, but a rebuild and a forced recovery are driven through non-members. The rule is by name, because the serial number of a dead node's
certificate is unknown to the cluster.

**A mistake.** At first a node did not probe a removed peer either. One that was down while the peer was added again then never learned of that, and a
recovery ignored the newest log. `TestApprovalContinuesFromAStoreThatTheSurvivorDoesNotKnow` caught it. A node now takes a newer topology from a removed peer whose address is
still in its `[peers]`. And a removal from before a recovery is not final: such a node may offer its log and its revocations, but still gets no read or write.

**Cost.** Eight bytes in each probe. One wrong entry in one store's file now takes effect everywhere.

**Tests.** `TestDenialOfOneStoreHoldsAtEveryMember` and `TestRemovedNodeLosesItsAccessUntilItIsAddedAgain`.
