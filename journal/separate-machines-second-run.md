# One large region on separate machines

## Questions

The check path, the commit offers and the placement of six voters were built and measured on one machine of 32 cores. That machine cannot answer the following.
The previous release needed about 31 server cores for the first load, the generators need as many again, and a killed process loses no unsynced write.

1. At 1 million batched checks/s and 25,000 writes/s on 9 gateways, 6 stores and 3 vault nodes, is a check within two bare round trips plus 1 ms at p50, and within 1.25 times them at p99,
   on 16 gateway and store cores? Is anything worse than e4225d2 on the same machines?
2. Does three times that load fail no request, at no more than twice the p99?
3. Does `vault events --follow` keep up with 25,000 writes/s?
4. With six voters and that load, is every answer right and every acknowledged write kept when a zone loses power, then a further machine, and then all of them?
   Does everything serve again within 60 s of a restart under three times the load?
5. With 30 gateways, 12 stores and 100,000 mostly idle connections, does the p99 stay within 1.25 times that of the first question? Can those connections all reconnect within 10 s?

The first four need the 18 servers and one generator for each gateway. The 27 further servers of the fifth are added only for its runs.
