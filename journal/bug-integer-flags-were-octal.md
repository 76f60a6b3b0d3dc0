# `--expected-revision 010` meant revision 8

**Found by** an independent model-run test of the command line.

**Symptom.** An integer with a leading zero was octal, in every integer flag: a padded revision, line number or number of days selected another one.

**Cause.** The flag library parses integers as Go literals.

**Fix.** One wrapper removes the leading zeros for all integer flags. `0x10` still means 16, since it is not ambiguous.

**Test.** `TestEveryIntegerFlagWithALeadingZeroIsDecimal` visits every command.

**Cost.** None.
