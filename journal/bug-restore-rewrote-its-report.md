# A restore rewrote its whole report in every entry

**Found by** an independent model-run test: a restore of 2.8 MB with 1,000 kept writes added 67 MB to the vault.

**Cause.** The report's lists were in the job's row, which every entry rewrites for its cursor.

**Fix.** Above 2 KiB the lists move to a numbered row under the job's fence, which is written once. Reads of the job join those rows, and closing it writes the whole report once.

**Test.** `TestEntryOfARestoreDoesNotGrowWithItsReport`.

**Cost.** A status reads one row for each 2 KiB of lists. During a rolling upgrade, a leader of an earlier release that closes such a job omits the moved names from the lists. The counts, and so the exit code, stay right.
