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

- `--expected-revision 0` is an unconditional write, as in the API. It was [refused later](ignored-input.md).
- A token that the shell redirects to a file gets the mode of the umask. The examples that save an admin token set one. That was [fixed later](ignored-input.md#tokens-in-files).

## Second pass

Another language model read the demo, the link proxy and the load generator's model, planner, checkers, incident and reports.
It did not read the generator's popularity distribution or the benchmark's affinity, fault, disk, profile and vault files. It
compared none of this code with its libraries' source. It found no false verdict in the demo or the verifier, and no path on
which the proxy reorders bytes or forwards them over a blocked link.

| Symptom | Cause | Fix |
|---|---|---|
| Whoever could list the accounts of `bench load` could compute its tokens. | The state file had no field for the salt, so it was zero. | Version 2 of the file stores it. Each worker has its own file and salt. `atomicfile` writes it with mode 0600; `os.WriteFile` would have kept the mode of an existing `.tmp` file. |
| In a cluster whose files limit tokens to an hour, a store from `prepare-node` allowed 90 days. It also had the default lease margin and vault backlog budget. | A new node started from the defaults. | It inherits seven cluster-wide keys from the existing nodes of its role, and the command fails if they disagree. |

Copying a whole existing file was rejected: it would spread `trust_own_clock`, `trust_same_host_callers` and `fault_injection`,
which are decisions about one machine. `--host` is still not inherited. It only adds names to a certificate, so omitting it
fails a client's handshake and opens no listener.

Left as it is (the first and the third were fixed later):

- The salt has 64 bits and the derivation is not cryptographic, so one token of a dataset reveals the others.
- `prepare-node` does not see edits of the copies on the machines, and does not inherit narrowed `[listen]` addresses. A node whose
  `host` is a DNS name listens on all interfaces, as it does after `init`.
- A benchmark that is interrupted, or whose restore or its verification returns an error, exits with that error and prints no
  report, so it does not show the wrong answers that it had counted.
- The link proxy's control port has no authentication. It listens on loopback and exists only in a local cluster.
