# The leader's reads of Pebble

A write's reads took 62 µs of CPU with 200,000 tokens and 78 µs with 2 million, a third of it for request rows that were absent.
