# A JSON decoding error repeated a pasted token

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** `{"audiences": "TOKEN"}`, with a string in place of a list, got an error that quoted the whole token.

**Cause.** The registry's validation refuses to quote a token, but the decoder's errors come before it and were passed on. So were those of the query parsers, as in `?page_size=TOKEN`.

**Fix.** A decoding error keeps its position, its kind and a field's name, and no value. Searching the message for a token would not do: an imported secret has no known form, and the decoder cuts an unquoted token to 32 characters, below the length that counts as one.
Besides, every HTTP error passes one filter that removes native tokens, which covers paths and queries.

**Tests.** `TestDecodingErrorNamesItsCauseAndNoValue` and `TestQueryErrorRepeatsNoToken`.

**Cost.** A user finds the bad value by its line and column.
