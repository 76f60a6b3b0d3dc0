# A rebuild took an unchecked image

**Found by** a model-run review of [the check of earlier releases' images](bug-wrong-image-confirmed-itself.md), and reproduced on processes with the data of 3c33107.

**Cause.** Restores waited for the check, but `recovery approve` sent the newest state regardless. A wrong image then became the registry, and the check later compared it with itself.

**Fix.** The vault refuses to send the rows of an unchecked state. A store that keeps its own state asks for none. Waiting would never end, because the check needs the stores that are lost.
The operator names another copy, or passes `--allow-unchecked-image`: without that flag, a disaster during an upgrade could leave no way to rebuild.

**Test.** `TestRebuildRefusesAnUncheckedImage`.

**Cost.** Such a rebuild takes a second command, and with the flag the state is as uncertain as before. A copy that still runs an earlier release refuses nothing.
