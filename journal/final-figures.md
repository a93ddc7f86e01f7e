# The figures of this release

[runs/final.csv](runs/final.csv) has every drill, with its commit and seed.
