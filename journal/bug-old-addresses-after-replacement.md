# Old addresses after a replacement or a change of address

An independent model-run test of the operator's tools followed the deployment guide, and found three failures.

## A returning store never rejoined

c1 was down while a1 and b1 were replaced. The topology spread only in the answers to probes, and c1 probed only the removed nodes.

A store now sends its topology to a store whose probe answer is still behind one interval later. It uses the existing `ReplaceTopology` call, so older versions accept it.
The receiver's store ID must be in that topology. Otherwise a forgotten machine could overwrite a new cluster that has the same names and CA.

Test: `TestStoreRejoinsAfterAllOfItsPeersWereReplaced`. Cost: one call per probe to a store that is behind.

## `recovery rebuild` was refused on every node

It required equal `[peers]`, so that concurrent calls select the same deciding store. But `prepare-node` gives only the new node a complete list.

The called node's list must now contain the others'. The decider comes from the nodes that all list, and those must list exactly each other.
Two calls with a common member then compute the same set, and every node probes the decider. A bootstrap shares the rule.
The call must go to the node that was prepared last, since the earlier ones do not know its address.
Letting `prepare-node` rewrite the other nodes' files was rejected: it would drop their comments, and not help with existing files.

Test: `TestEmptyNodesFormAClusterAfterReplacements`. No cost.

## `cluster status --wait` never returned after a change of address

The vault's `[stores]` overrides the advertised address, and the guide omitted it. No acknowledgement reached the moved store, which reported that no copy had archived its writes.

A configured address that the store has itself advertised is no override. If the store then advertises another, the vault dials both in turn.
Dropping the configured one would let one store's description keep the vault from all others. Falling back from every configured address would bypass a proxy that an operator has put there.
The vault keeps this in memory only, so a vault node that restarts with the old file has the problem again. The guide now includes that file.

Test: `TestOnlyAConfiguredAddressThatWasAdvertisedFollowsAChange`, a unit test; the finder's scenario on processes passes too. Cost: every second attempt to connect goes to the old address.

## Empty disks and uneven lists

An independent model-run test of the fix found two more cases. A store whose peers were all replaced does not rejoin with an empty disk, and a rebuild is refused if only the gateways' `[peers]` gain the new node.

The metadata leader now probes one member after another, and sends the topology to one that has none, and to a gateway with an earlier one. It has a quorum, so it is no forgotten machine.
The decider now comes from the nodes that every member lists directly or through others. That set is the only strongly connected component without an outgoing entry, so calls with a common member still agree.

Tests: `TestNodeWithoutPeersRejoinsWithAnEmptyDirectory`, `TestNodesWithUnevenPeersHaveADecider`, and `TestCallsWithACommonMemberSelectOneDecider`, which tries every set of lists of four nodes. Both of the finder's scenarios pass. Cost: two probes a second.
