# The HTTP middleware left the files of multipart uploads

**Found by** an independent model-run test of the clients. Three uploads of 33 MiB left three temporary files.

**Cause.** The handler gets a copy of the request, and net/http removes only the files of the original.

**Fix.** The middleware removes the copy's files when the handler returns.

**Test.** `TestFilesOfAMultipartUploadAreRemoved`.
