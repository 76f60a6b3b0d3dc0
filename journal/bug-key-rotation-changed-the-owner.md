# A key rotation as root locked the vault node out of its keyring

**Found by** an independent model-run test of the operator's commands.

**How it showed.** After `vault key rotate` as root, `keys.json` belonged to root with mode 0600, and the node did not start.

**Cause.** An atomic replacement creates a new file, which belongs to its creator.

**Fix.** Every atomic replacement of another user's file keeps the owner and group, which also covers renewed certificates and rewritten
configuration.

**Tests.** `TestReplacedFileKeepsItsOwner`, which tells the difference only when it runs as root.

**Cost.** One `stat` per replacement.
