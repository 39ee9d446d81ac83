# Sites and same-site rules

## The problem

"Scanners reach the servers of their own warehouse" took two tags and one grant for each warehouse. At 20,000 sites, opening one port edits 20,000 grants, and its
entry occupies `apply` for over 200 ms.

## Where the condition lives

| option | result |
|---|---|
| Expand the grant into one rule for each site | The same 20,000 rules, and an enrollment in a new site would change the rule set. Not built |
| A selector `SameSite(inner)`, like `SameUser` | Every lookup lists each selector twice, with an allocation, and the code for renumbers, names and part bounds must look inside. Not built |
| A flag on the rule | Selectors, holders and renumbers stay as they are. Only code that judges a pair changes. Chosen |

`SameUser` puts the user into the class of a node. For sites that gives 40,000 classes in place of 2, in each cache that is keyed on a pair of classes. So a class says
nothing about sites, and a pair's key has one more bit: whether the two share one.

## Agents of 0.4.0

They skip unknown fields, so a flag in an added field would open the rule between all sites. A new variant closes their connection for good. A filter in the session
has to cover deltas, replays and snapshots, and misses a view that a downgraded agent reads from its disk.

So the encoding is safe by itself: such a rule has the selector `Node("")` at both ends, and its real ends in an added field. Other rules cost no byte more. That keeps
P2. For P3, a change that gives such a rule to an old agent is refused. An old agent also drops the sites of its peers when it stores its view, so it resyncs when it
is upgraded.

## Tests and diffs

One block of node sets for each site and rule, as for `SameUser`, would reach the limit of a million blocks at 50 rules. A block has the flag instead, and `Coverage`
groups its sources by site only where a flagged block applies.

Tests need less. Sites with the same kinds of node are interchangeable, so two of each such profile stand for all: one for the pairs within a site, and a second for
those across two. A diff counts pairs, and so visits every site. After a move it visits only the sites in which a node changed.

I considered testing every pair both as if it shared a site and as if it did not, which needs no real sites. That fails `deny` from trucks, which have no site, under a
same-site rule from `*`. Tests therefore use the real sites. An `accept` within sites fails if no pair shares one, because otherwise the test would pass in exactly the case
in which replacing the per-site rules stops every dock.

## Results

`cargo bench -p ceview-rollout --bench sites`: 20,000 sites, 300,000 nodes, 280,000 peerings and 100 tests. Thread CPU time in ms, as the range of three runs on a
busy machine. Each run measures both forms. The three crates were built at opt-level 3 without debug assertions, in the development profile.

| step | a rule for each site | one same-site rule |
|---|---|---|
| first policy: compile, test and prepare | 441-773 | 137-210 |
| its `apply` | 192-262 | 11-15 |
| longest entry of the pass that makes the peerings | 43-73 | 6-9 |
| add a port everywhere: prepare | 456-803 | 10-13 |
| its `apply` | 206-229 | 0.4 |
| remove the port: prepare; `apply` | 374-602; 208-256 | 0.2; 0.3-0.4 |
| longest entry while no node acknowledges that | 297-400 | 149-190 |
| move a scanner: prepare; `apply` | 445-607; 9-10 | 135-192; 0.3 |
| diff of a dry run, any of these | 241-560 | 326-496 |
| `explain`, with its parse | 18-26 | 0.1-0.3 |
| find the isolated sites | | 9-13 |

## Missed

- A diff is no faster. It lists all 300,000 subjects twice, whatever changed.
- Adding a rule with sites reads every node to find agents of 0.4.0, which is probably most of those 10 to 13 ms. A bitmap of them in `Members` would avoid it.
- A move runs every test on freshly built classes, as any retag does.
- The search for open flows is one entry of 150 to 190 ms if the whole fleet is silent.
- A slice of the peering pass reads a whole site, however large.
- Inventories often had a `site` column with free text, which was ignored. Three tests of the CSV reader used one as their example of an unknown column, and `size` counted as a
  misspelling of it. The column is now read, and an invalid value says how to keep it as a note.
