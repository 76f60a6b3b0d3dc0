# An ignored range looked like corruption

**Found by.** A model-run test against the HTTP specification.

**How it showed.** Behind an endpoint that answers a range request with the whole object, `vault events` failed with "corrupt data", while `vault verify` found nothing.

**Cause.** The S3 store took the body's first bytes for the range, whatever `Content-Range` said.

**Fix.** It skips to the offset in a body that starts earlier, continues after one that ends earlier, and names the header if the body starts later. Segments, manifests and index files all use this one read.

**Test.** `TestRangeIsReadFromAResponseWithOtherBounds`.

**Cost.** None with an endpoint that honors ranges. Any other one sends the object up to the range's end for each read.
