# An invalid TLS file blocked new entries of the deny list

**Found by** two independent model-run tests of the clients and the operator's procedures.

**Symptom.** A node had a renewed certificate without its key, or a comment at the end of `ca.crt`. An operator who was then added to its deny list kept writing.

**Cause.** A reload took all five files or none. One malformed line of the deny list blocked the other lines in the same way.

**Fix.** After a failed reload, the previous files stay in effect together with every valid entry of the present deny list. Entries are only added until all files are valid again.

**Test.** `TestInvalidFileBlocksNoDenyListEntry`.

**Cost.** None.
