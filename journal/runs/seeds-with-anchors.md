# Seeds with anchors, reboots and lanes together

> 2027-01-08, `7a3cf88a`. **A record.**

132,000 fresh seeds ran, 118,000 of them with anchors. The rules were still being mended, so they are spread over several commits. The last, `7a3cf88a`, had 20,000, and 14,000 with anchors.
With `ANCHORS`, a seed gives each honest validator an anchor with a chance of 40, 70 or 100%, so some seeds have none that is unanchored.

Seeds 1057275, 1060163 and 1109504 failed, all through [faults of the simulator](../bugs/Z381-the-simulator-misjudged-snapshots-and-twins.md), and pass since those were mended.
Every range has the fix of [Z380](../bugs/Z380-clocks-set-as-validators-lose-each-other.md), and the calm that exposed it. Before that fix, a trial of seeds 1000000 to 1000400 in all three modes broke no promise, but never reached `yielded_to_a_twin`.

The first run of 1064000 to 1066000 was ended from outside before it had printed anything, and was started again.

To repeat a range, set its modes in the environment:

```shell
ANCHORS=1 REBOOTS=1 LANES=1 cargo run --release -p lantern-sim --example sweep -- 1002000 1004000 8
```

| Commit | Modes | From | Up to | Longest calm, s | Result |
|---|---|---|---|---|---|
| `a8141050` with the fix of Z380 | ANCHORS REBOOTS LANES | 1002000 | 1004000 | 15.8 | Clean |
| `a8141050` with the fix of Z380 | ANCHORS REBOOTS LANES WORST | 1004000 | 1006000 | 14.9 | Clean |
| `a8141050` with the fix of Z380 | ANCHORS REBOOTS LANES | 1006000 | 1008000 | 15.3 | Clean |
| `a8141050` with the fix of Z380 | LANES | 1008000 | 1010000 | 10.6 | Clean |
| `d3a599eb` | ANCHORS REBOOTS LANES | 1010000 | 1012000 | 15.5 | Clean |
| `d3a599eb` | ANCHORS | 1012000 | 1014000 | 11.0 | Clean |
| `d3a599eb` | ANCHORS REBOOTS LANES | 1014000 | 1016000 | 15.1 | Clean |
| `d3a599eb` | REBOOTS | 1016000 | 1018000 | 15.8 | Clean |
| `d3a599eb` | ANCHORS REBOOTS LANES | 1018000 | 1020000 | 15.3 | Clean |
| `d3a599eb` | none | 1020000 | 1022000 | 11.1 | Clean |
| `d3a599eb` | ANCHORS REBOOTS LANES | 1022000 | 1024000 | 15.5 | Clean |
| `d3a599eb` | ANCHORS REBOOTS LANES | 1024000 | 1026000 | 15.5 | Clean |
| `d3a599eb` | ANCHORS REBOOTS LANES WORST | 1026000 | 1028000 | 15.3 | Clean |
| `d3a599eb` | ANCHORS REBOOTS LANES | 1028000 | 1030000 | 15.0 | Clean |
| `d3a599eb` | LANES | 1030000 | 1032000 | 11.8 | Clean |
| `d3a599eb` | ANCHORS REBOOTS LANES | 1032000 | 1034000 | 15.6 | Clean |
| `d3a599eb` | ANCHORS | 1034000 | 1036000 | 11.6 | Clean |
| `d3a599eb` | ANCHORS REBOOTS LANES | 1036000 | 1038000 | 15.3 | Clean |
| `355d385c` | ANCHORS | 1038000 | 1040000 | 14.4 | Clean |
| `355d385c` | ANCHORS REBOOTS LANES | 1040000 | 1042000 | 15.1 | Clean |
| `355d385c` | ANCHORS REBOOTS LANES WORST | 1042000 | 1044000 | 15.8 | Clean |
| `355d385c` | ANCHORS REBOOTS LANES | 1044000 | 1046000 | 17.1 | Clean |
| `355d385c` | ANCHORS LANES | 1046000 | 1048000 | 12.5 | Clean |
| `355d385c` | ANCHORS REBOOTS LANES | 1048000 | 1050000 | 15.5 | Clean |
| `355d385c` | ANCHORS REBOOTS LANES | 1050000 | 1052000 | 15.3 | Clean |
| `355d385c` | ANCHORS | 1052000 | 1054000 | 11.1 | Clean |
| `355d385c` | ANCHORS REBOOTS LANES | 1054000 | 1056000 | 15.5 | Clean |
| `355d385c` | ANCHORS REBOOTS LANES WORST | 1056000 | 1058000 | 30.0 | **Seed 1057275 failed** |
| `355d385c` | ANCHORS REBOOTS LANES | 1058000 | 1060000 | 15.6 | Clean |
| `355d385c` | ANCHORS LANES | 1060000 | 1062000 | 11.4 | **Seed 1060163 failed** |
| `355d385c` | ANCHORS REBOOTS LANES | 1062000 | 1064000 | 15.7 | Clean |
| `355d385c` | ANCHORS REBOOTS LANES | 1064000 | 1066000 | 17.0 | Clean |
| `355d385c` | ANCHORS | 1066000 | 1068000 | 11.0 | Clean |
| `355d385c` | ANCHORS REBOOTS LANES | 1068000 | 1070000 | 15.3 | Clean |
| `355d385c` | ANCHORS REBOOTS LANES WORST | 1070000 | 1072000 | 15.3 | Clean |
| `865b593f` | ANCHORS REBOOTS LANES | 1072000 | 1074000 | 16.8 | Clean |
| `865b593f` | ANCHORS LANES | 1074000 | 1076000 | 11.6 | Clean |
| `865b593f` | ANCHORS REBOOTS LANES | 1076000 | 1078000 | 15.4 | Clean |
| `865b593f` | ANCHORS REBOOTS LANES | 1078000 | 1080000 | 15.1 | Clean |
| `865b593f` | ANCHORS | 1080000 | 1082000 | 12.8 | Clean |
| `865b593f` | ANCHORS REBOOTS LANES | 1082000 | 1084000 | 14.2 | Clean |
| `865b593f` | ANCHORS REBOOTS LANES WORST | 1084000 | 1086000 | 15.4 | Clean |
| `3bcf016e` | ANCHORS REBOOTS LANES | 1086000 | 1088000 | 15.9 | Clean |
| `3bcf016e` | ANCHORS LANES | 1088000 | 1090000 | 11.7 | Clean |
| `3bcf016e` | ANCHORS REBOOTS LANES | 1090000 | 1092000 | 16.5 | Clean |
| `3bcf016e` | ANCHORS REBOOTS LANES | 1092000 | 1094000 | 17.2 | Clean |
| `3bcf016e` | ANCHORS | 1094000 | 1096000 | 13.2 | Clean |
| `3bcf016e` | ANCHORS REBOOTS LANES | 1096000 | 1098000 | 15.5 | Clean |
| `3bcf016e` | ANCHORS REBOOTS LANES WORST | 1098000 | 1100000 | 15.4 | Clean |
| `3bcf016e` | ANCHORS REBOOTS LANES | 1100000 | 1102000 | 15.0 | Clean |
| `3bcf016e` | ANCHORS LANES | 1102000 | 1104000 | 11.6 | Clean |
| `3bcf016e` | ANCHORS REBOOTS LANES | 1104000 | 1106000 | 15.7 | Clean |
| `3bcf016e` | ANCHORS REBOOTS LANES | 1106000 | 1108000 | 15.4 | Clean |
| `3bcf016e` | ANCHORS | 1108000 | 1110000 | 30.0 | **Seed 1109504 failed** |
| `3bcf016e` | ANCHORS REBOOTS LANES | 1110000 | 1112000 | 15.2 | Clean |
| `12856f94` | ANCHORS REBOOTS LANES WORST | 1112000 | 1114000 | 15.4 | Clean |
| `7a3cf88a` | ANCHORS REBOOTS LANES | 1114000 | 1116000 | 15.6 | Clean |
| `7a3cf88a` | none | 1116000 | 1118000 | 10.6 | Clean |
| `7a3cf88a` | ANCHORS REBOOTS LANES | 1118000 | 1120000 | 15.3 | Clean |
| `7a3cf88a` | REBOOTS | 1120000 | 1122000 | 16.1 | Clean |
| `7a3cf88a` | ANCHORS REBOOTS LANES WORST | 1122000 | 1124000 | 15.2 | Clean |
| `7a3cf88a` | LANES | 1124000 | 1126000 | 10.4 | Clean |
| `7a3cf88a` | ANCHORS | 1126000 | 1128000 | 11.1 | Clean |
| `7a3cf88a` | ANCHORS REBOOTS LANES | 1128000 | 1130000 | 15.0 | Clean |
| `7a3cf88a` | ANCHORS REBOOTS LANES | 1130000 | 1132000 | 15.2 | Clean |
| `7a3cf88a` | ANCHORS REBOOTS LANES | 1132000 | 1134000 | 15.6 | Clean |

After those, seeds 2,000,000 to 2,100,000 ran on `7a3cf88a` with `ANCHORS`, `REBOOTS` and `LANES` together. All 100,000 were clean.

## At `8d720cc2`

Seeds 7004400 to 7014399, with anchors, reboots, lanes, rosters and takeovers, had no violation. They did not find Z1715.
