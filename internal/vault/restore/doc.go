// Package restore is the vault's side of an online range restore: it plans a restore, records its approval,
// and sends the differences between the state at the target time and the live state to the shard leaders.
//
// All progress is in the live cluster's job rows. A sender keeps none, so any copy of the vault that has the
// approval can continue a shard at any time, and two senders at once only waste work. Revocations and writes
// after the fence are the live cluster's concern (package registry), which knows them even when the vault
// does not. The vault only supplies the revocations that the cluster has lost in a recovery.
package restore
