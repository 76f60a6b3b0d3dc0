// Package registry holds the rules for accounts, tokens, revocations and restores as functions of one
// shard's rows. It performs no I/O and reads no clock. docs/semantics.md states the rules.
//
// A gateway validates a request with PrepareOperation. The shard's leader turns it into mutations with
// Evaluate, and removes old rows with a Sweeper. Any replica answers record reads with Read. validity.Decide is
// the validity rule that all of them, and the gateway's index, share.
package registry
