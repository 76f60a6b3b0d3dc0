# Where the time goes at full size

## Questions

Thirty million tokens on six gateways, nine stores and twelve vault nodes need more cores and disks than one machine has, and loopback hides the price of a packet.

1. At the standard rates, how far is a check from two bare round trips, and which stage has the difference?
2. What do the stores spend their cores on, per packet and per wake-up?
3. After the changes that those answers lead to, what has changed on the same machines?
