# OTHER-14: one write passes the memory budget by more than 8 MiB

Found by an independent tester of the box office (a model).

## Symptom

A `CreateEvent` with 4,096 mapped sections passed it by 10.13 MiB.

## Cause

The documented figure omitted seat maps.

## Fix

The figure is corrected to 12 MiB. The modelled sizes decide the results of stored entries, so they cannot change. The tester proposed 11 MiB; `AddSections` on an event with a blocked seat also grows that bitmap, and passes 11.

## Tests

`BudgetOvershootTest` runs the two largest writes.

`budget_overshoot.py` compares with the old figure, and so was not rerun.

## Cost

None.
