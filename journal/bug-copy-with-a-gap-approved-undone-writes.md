# A copy with a gap approved undone writes

**Found by** a model's review of the code, and then reproduced on real processes.

**Symptom.** A stolen token changed a document while one copy was down, and a restore undid that. The copy returned with a gap. A second restore, with `--block` and a target time that had the change,
was refused by two copies. The third approved and applied it, so the document came back without `--accept-reinstated-writes`.

**Cause.** The search for undone writes skipped the versions of an image, which have no principal, and ignored a restored value that no older version had. Only a gap after the target time
required an acceptance.

**Fix.** Both cases now count as a write of an unknown principal, which requires the acceptance unless every blocked principal is a token that is younger than the missing history.

A veto by any copy in the command line was rejected. It would not protect a job whose other copies are down, or another caller of the API, and a copy with a gap would block one that can rule the writes out.

**Cost.** No further read. A copy with missing history refuses more jobs, and one with the history still approves them.

**Test.** `TestUndoneWritesThatTheHistoryLacksAreReportedAsUnknown`.
