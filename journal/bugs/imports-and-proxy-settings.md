# Imports and proxy settings that were misread

**Found by** model testers, from public reports of other meshes' users. Headscale's formats were read in its source, at releases 0.12 to 0.28
and on the branch of 0.30.

| symptom | cause | fix |
|---|---|---|
| A `wireguard_key` without `via` gave an ordinary node | Only `via` made a row a device | The row is refused |
| An export with a key that starts with `+` was refused | The apostrophe against formulas stayed | The reader removes what the writer adds |
| A dump whose peers all have two hosts gave LAN addresses | Only peers with one host served as a reference | The reference is then the smallest network with a host of every peer |
| Headscale's owners of 0.18 and routes were dropped, and a rule for `NAME@` selected nothing | Unknown fields were ignored, and the email address replaced the name | The fields are read. Warnings name routes and such users |
| Lists of 0.12, 0.30 and the older API, with a repeated name, or after an update notice were refused | One layout was assumed | Each is read. One page of a paged answer is refused |
| A proxy password with `#` became the port, and was logged | The URL parser ends the authority at `#`, `/` and `?` | The credentials end at the last `@` |
| `NO_PROXY=*.domain` was ignored, and an unused SOCKS proxy stopped the agent | The matcher knows only `.domain`; the scheme was checked at the start | The entry is converted; the scheme is checked for each connection |

**Cost.** An agent whose only proxy has another scheme now retries and shows the cause in `ceview status`, in place of exiting.

**Tests.** Those of `mesh_formats.rs`, `mesh_formats/headscale.rs` and `http_proxy.rs`, and `exported_key_with_a_leading_plus_is_read_and_needs_via`.
