# A volume size such as 1.2Ti blocked every upgrade

**Found by** an independent model-run test of the charts. With `store.storage: 1.2Ti`, every `helm upgrade` failed with "but statefulset has 1319413953331200m",
also one that only denied a certificate.

**Cause.** The [comparison of volume sizes](bug-charts-refused-ordinary-setups.md) lacked the suffix `m`, in which the API server stores a size that is no whole number of bytes.

**Fix.** It has that suffix. The upgrade then passed against a real API server.

**Test.** `TestVolumeSizeEqualsItsStoredForm`.
