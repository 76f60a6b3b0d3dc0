# The charts refused zone labels, public issuers and larger volumes

**Found by** a model-run test against public bug reports of other charts, and against the Kubernetes specification.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Both charts refused a zone label with a capital letter, a dot or an underscore. | One value was the node selector, the zone's name and a part of objects' names. | The name is derived from the label. Labels that were accepted before are their own names, so nothing is renamed. | `TestChartsAcceptEveryValidZoneLabel` |
| A federation rule for an issuer with a public CA refused every JWT with 503. | The image had no CAs. | The image has Mozilla's roots, from `golang.org/x/crypto/x509roots/fallback/bundle`. | `TestImageTrustsPublicCAs` |
| A larger `storage` failed `helm upgrade` after the gateways had changed. | A StatefulSet's claim template is immutable. | The chart compares it with the existing StatefulSet's while rendering, so it fails before any change, and names the procedure. | `TestKubernetesGuide` runs both. |

**Options.** Importing `x509roots/fallback` into the executable would have parsed the roots at the start of every command, and
trusted them on a host whose operator had emptied the trust store. A Helm hook could enlarge the claims by itself, but needs a
service account that may delete StatefulSets, and an image with kubectl. Keeping the old template silently would have given new
pods the old size.

**Cost.** The image's roots are as old as the module's version. Roots with a date of distrust are left out.
