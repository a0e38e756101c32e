# Checking every promise again

> 2027-01-02, `41281c3`. **A record.**

An independent reviewer, who wrote none of the product, is running [the outside check](../../check/README.md) again.
