# Z7381: A processor with only AVX2 leaves every signature to the slow library

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, that timed 0.3.0 beside earlier releases on a processor that lacks AVX-512 IFMA.

**Cause.** Our verifier had only those instructions, so a library did the work, at 15 to 21 µs.

**Fix.** [The same arithmetic runs with AVX2](../decisions/what-a-signature-costs.md#without-ifma), at 5 to 8 µs. A validator costs a third less. That is still nearly four times IFMA's cost for a signature, and ARM still uses the library.

**Test.** `a_processor_with_only_avx2_has_a_kernel`. The fuzz target `signatures` holds every kernel to two libraries' verdicts.

**Cost.** Those machines now trust our kernel too. `signatures = "conservative"` keeps them as they were.
