# A merge mixed lengths of a dimension across groups, and in Zarr 2

**Found by** a model, testing independently.

**How it showed.** One side appended along `hour`, and the other added a variable to a subgroup, or to a store of Zarr 2. They merged, and xarray refused the result.

**Cause.** Lengths were compared within one group. Zarr 2 has the names in `.zattrs`, and the client recorded none.

**Fix.** `DimensionLengths` also compares a group with those above it, unless the two disagree within one side already, as a pyramid's levels do. It reads Zarr 2's documents itself, so stores that are written already are covered.

**Cost.** None.

**Test.** `test_lengths_conflict_across_groups_and_in_zarr_2` in `test_files_beside_others.py`.
