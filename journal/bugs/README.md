# The bugs of `8fbde3f`

> 2027-01-02, `8fbde3f`. **Kept up to date.**
