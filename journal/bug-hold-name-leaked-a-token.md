# A hold's name could be a token

**Found by** a model-run trial of the deployment guide.

**Symptom.** `vault hold add SECRET` succeeded, and the secret then appeared in the vault's log, its status and the support bundle.

**Cause.** Every other name is validated against secrets, but a hold's had only a length limit.

**Fix.** The vault refuses such a name, and redacts every logged policy request. The status redacts a name that an earlier release has stored, and
`hold release` accepts it in that form. It costs nothing measurable.

**Test.** `TestHoldNameWithASecretIsRefusedAndNeverLogged`.
