# Metrics by site, an agent's metrics, and a git pipeline

## Problem

A model tester found that one dark warehouse is 0.5% of the fleet, and the offline alert starts at 20%. Agents had no metrics, and CI could not ask
whether a file differs from the cluster.

## Labels for sites

| option | why not |
|---|---|
| series for every site | 20,000 sites would add 100,000 series to each scrape of each controller |
| a setting that lists the labeled sites or tags | replicated state for a dashboard, and an unlisted site fails unnoticed |
| only the sites with a problem | a company with 200 warehouses gets no graph of a healthy one |
| **500 sites, the isolated ones first** | chosen: at most 2,500 series, and `unlabeled_offline_sites` counts the rest |

The first ranking was by the number of absent nodes alone. Large sites with a few scanners on their chargers would then displace a small isolated one. The set of labeled
sites can change between scrapes, which restarts an alert's `for`. So `CeviewSiteOffline` compares a duration that the controller computes.

One controller with 500,000 nodes in 20,000 sites, on 16 cores of a loaded machine, in seven runs each. 4,000 nodes were live and the others reserved, and consecutive
nodes were in different sites. Both are the worst case, because the state of a site without a session takes two more passes over its nodes.

| request | time |
|---|---|
| `/metrics`, with 97 KB and 2,000 series by site | 517-575 ms |
| `/v1/sites?state=isolated`, which the page's overview therefore sends only while a node is offline | 423-456 ms |
| `node list --version` that selects none; the 4,000 live nodes | 54-81 ms; 98-115 ms |
| `policy diff --exit-code` of one same-site rule | 572-615 ms |
| `controller trust-anchor` | 11-24 ms |

A bitmap of the enrolled nodes would save those two passes. It has not been tried.

## The agent's server

The relay served `/metrics` with axum and prometheus-client. The agent-only binary has neither, and 267 KB to spare. Both processes now share `answer_scrape`, which
uses the httparse that the agent already had, and the agent formats its own text. The listener is one of the applications', so a reload hands it over. A scrape builds
no report for each peer, as `ceview status` does on the node's task. The agent-only binary grew by 13 KB, to 9,745,856 bytes.

## `--exit-code`

`git diff --exit-code` exits with 1, which here means a refusal or an unreachable cluster. A drift check has to tell those apart, so a difference is 4.

## The pipeline

Its test found a refusal that the docs did not predict. After an edit by hand, committing the cluster's text saves nothing, so the token's base stays before that edit, and
a later commit that alters those lines counts as undoing it. The script could take the base from git, if the cluster has the parent commit's text. But a repeated job
would then undo an emergency rollback. The guide has the team add a comment instead, which saves a version.
