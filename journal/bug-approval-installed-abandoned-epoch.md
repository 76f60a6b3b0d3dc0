# An approval installed an abandoned epoch over an intact survivor

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** After [an epoch below earlier sequences](bug-epoch-below-earlier-sequences.md), the next forced recovery replaced the survivor's state with the abandoned one, and `missing_since` was later than the lost writes.

**Cause.** The command and the seed compared sequences without their epochs, and `missing_since` was the later of two histories' times.

**Fix.** Offers carry their state's epoch, which decides first. An older copy's offer is refused if its sequence and time disagree about the order. `missing_since` comes from the chosen history.

**Test.** `TestLaterEpochIsNewerWhateverItsSequences`. The case was also run on processes, with the low epoch made by the previous release.

**Cost.** None.
