# The vault's outage and a forced recovery at full size

**Question.** 61c3ceb4 lost all of a ten-minute vault outage on 30 machines, and took 17 minutes for a forced recovery of 20 GB. Both fixes were
tested on one machine with small disks. Do they hold with 30 million tokens, the standard load, and stores that have their own disks and links?
