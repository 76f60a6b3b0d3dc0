# `token import` misread some files

**Found by** independent model-run tests of the operator's tools and of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A CSV document lost its leading spaces. | The parser trims every cell or none, and files with a space after each separator need it. | The document's cell is parsed again without trimming, unless the header has such a space. |
| It lost the carriage return of each CRLF. | `encoding/csv` drops those, inside quotes too. | Inside quotes, the parser gets one more to drop. |
| An expiry of `9999-12-31 23:59:59-05` failed all 121 records of its batch. | In UTC it is beyond a protobuf timestamp. | It is capped at 2106 before it is sent, as the server does. |
| `--start-line` stopped at a bad record above it. | No error was skipped, since some end the file. | Errors of one record are skipped. A stray quote is now one, unless a document follows it. |
| A file that was cut after its last comma imported a revoked token as valid. | The row had all of its cells. | A last row with an empty last cell needs a line end. |
| A document lost its leading spaces if any cell of its row had a space before a quote. | The second parse failed on that cell. | The spaces are now taken from the parser's position of the cell, in one parse. |
| In a file with CR line ends, a document's carriage returns became line feeds. | Each line's end was replaced. | The two characters are exchanged in such a file, and again in its documents. |
| A token on stdin in UTF-16, as Windows PowerShell redirects it, was malformed. | Only files were decoded. | Stdin uses the same decoder. |

Generated variants of each kind of input showed no other misreading: both token files, an account file, a list of revocations, a token file, both profiles and a node's configuration, in 208 variants.

**Not covered.** A file that is cut between rows, or inside an unquoted last cell, looks complete. Requiring a line end in every file would refuse what many editors save.

**Tests.** `TestTokenCommandsWithInputAsPeopleHaveIt`, on processes, `TestCSVDocumentsAreExact`, `TestTokenOnStdinMayHaveAByteOrderMark` and `TestBadTokenRecordIsReportedWithItsLine`. All failed before the fix.

**Cost.** A file whose first line ends with a lone CR cannot end later ones with a lone LF.

A later model-run test found that an unquoted document in the first column lost a leading U+FEFF, which passed for the byte order mark of a concatenated file. It is now dropped there only before a header, a quote or a blank line (`TestCSVDocumentsAreExact`).
