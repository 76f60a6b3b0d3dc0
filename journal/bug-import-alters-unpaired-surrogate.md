# An import stored U+FFFD for an unpaired surrogate

**Found by** an independent model-run test of the clients.

**Symptom.** The import exited with 0, and the document differed from the file's.

| Input | Cause | State | Test |
|---|---|---|---|
| `"document": "x\ud83dy"` in `token import` | `jx` replaces the escape. | Fixed: `protojson` decodes a document, and refuses it. A revoked record is still accepted, since its document is not used. | `TestEscapedUnpairedSurrogateInATokenDocumentIsRefused` |
| A malformed UTF-16 file, in `token import` or `account import` | The decoder of `golang.org/x/text` replaces the code unit. | Open | `TestUnpairedSurrogateInAUTF16FileIsRefused`, expected to fail |

**Why the second is open.** That decoder has no strict mode. Refusing U+FFFD in its output would refuse valid files, and refusing UTF-16 would break documented use.
A validator of our own around the decoder was not built: it would repeat the library's detection of the encoding. `iconv -f UTF-16 -t UTF-8` refuses such a file.

**Cost.** A record with such an escape now fails. The speed of the other decoder was not measured.
