# Bulk TCP hung on the old mesh

**Found by** a model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| An observing node with an old MTU under 1,280 | the packet socket refused what `ceview0` admitted | `ceview0` takes the lower MTU | `an_old_mesh_with_a_small_mtu_keeps_carrying_bulk_data` |
| Two machines behind a filtering hub with a smaller MTU | the hub's filter knew no flow for its "fragmentation needed" | an error about a forwarded packet leaves unfiltered, like that packet | `filtering_hub_sends_errors_only_about_what_it_forwards` |

**Cost.** The lower MTU stays until `ceview0` is created again.
