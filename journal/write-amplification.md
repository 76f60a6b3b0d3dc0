# Write amplification of the state database

Compactions took 21 to 24% of a store's CPU at full size.
