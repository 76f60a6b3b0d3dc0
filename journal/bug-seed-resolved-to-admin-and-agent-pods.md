# The edge gateways' seed resolved to admin and agent pods

**Found by** a model-run review of the rendered chart. The Service `RELEASE-nodes` selects every pod of the release, and its name was the seed.
Each agent added the address of a host without a node.

| Option | Result |
|---|---|
| Select by a new label | Not built. An upgrade changes the Service before the pods, so every node would lose its DNS name at once. |
| Change the labels of the admin and agent pods | Not built. Selectors are immutable, and a new DaemonSet would restart all agents at once. |
| A Service `RELEASE-stores` as the seed, by the existing label `tessaly/role` | Chosen. |

**Cost.** The upgrade restarts the edge gateways, because their file changes.

**Still open.** `RELEASE-nodes` selects the other pods as before. The charts no longer resolve its name, and those pods have no port `https` to scrape.

**Test.** `TestSeedOfEdgeGatewaysResolvesOnlyToStores`, which has the selector as an expected failure.
