# Final review of the command line, configuration and tools

A language model that wrote none of it read the command line, the configuration files, a node's assembly, provisioning, most of
the local cluster, `deploy/` and the operator's pages, and ran the commands on a local cluster. Of the load generator it read
only the dataset, the preload and the state file. It did not read the demo or the link proxy.

## Defects

Each has a test that failed before its fix.

| Symptom | Cause | Fix |
|---|---|---|
| `token update --document-file "$UNSET"` erased the document. The runbook's `--changed-by "$PRINCIPAL"` selected every account of the range, and `--config "$UNSET"` the cluster of `TESSALY_CONFIG`. | An empty value equalled an absent flag. | One rule for all commands: it is a usage error, except for the bounds of a range. |
| `vault certificate issue` replaced any output path unasked, the vault CA's key and a keyring included. | Only the live command had a guard. | Both share it. It also refuses one path for both files. |
| `backlog_budget = 32` was accepted as 32 bytes, so a vault outage would have lost history. `"0B"` selected the default, and `minimum_free_space` could be negative. | Three sizes had no useful lower bound. | They have one. |
| An import read `"disabled": true, "disabled": false` as false, and stored U+FFFD for `\udc80`. | `encoding/json` accepts both. | `protojson` also parses each line. Its cost was not measured. |
| Whoever could list the accounts of `bench check --config` could compute its tokens, which the shipped proxy configurations admit. | The secrets followed from the seed, 1 by default, and the account prefix. | A random salt that only the benchmark's process knows. |

The first attempt for sizes required a unit in `UnmarshalText`. It changed nothing for `32`; see the first row below.

## Assumptions

| Assumption | Verdict | Evidence |
|---|---|---|
| go-toml 2.4.3 passes an integer to a type's `UnmarshalText`. | Not if the type's kind is an integer, as `ByteSize`'s is. It does for the struct `Duration`. | `TestLoadNodeNamesTheCause`; the decoder's documentation promises it only for strings. |
| Cobra's required flags have a value. | No: `--flag ""` satisfies the requirement. | `token update` on a local cluster |
| `protojson` rejects a repeated key and an unpaired surrogate in a `Struct`. | Yes | `TestImportErrorsNameTheLine` |
| Private keys and keyrings have mode 0600. | Yes | The files of a local cluster |
| No error repeats a token that was passed in the wrong position. | Yes, as an account name, a token ID, a profile and an import file. No file of the cluster contained it afterwards. | The same cluster |
| Stored text reaches a terminal escaped. | Yes, in text output. | Each formatted print of `internal/cli` |
| Files may have CRLF, a byte order mark and blank lines. | Yes. Of 51 generated variants of a profile, a token file and an import file, 40 gave the same result, 10 were rejected with the cause, and an empty import created nothing. | The same cluster |
| Every configuration key is documented, and every Markdown link resolves. | Yes | Scripts over the `toml` tags and 334 links |

## Left as it is

- The tokens of `bench load` still follow from the seed and the prefix. Keeping the salt needs a new version of the state file.
- `cluster prepare-node` starts from the defaults. It copies neither `init`'s `--host` nor edits of the other nodes' files.
- `--expected-revision 0` is an unconditional write, as in the API.
- A token that the shell redirects to a file gets the mode of the umask. The examples that save an admin token set one.
