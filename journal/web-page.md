# Web page: plain modules on the public API

**Problem.** The page must stay quick at 300 nodes and 45,000 volumes, load nothing from outside, and not add Node.js to `cargo install`.

| Option | Evidence |
|---|---|
| A framework and a bundler | Needs a build step or a committed bundle. Not built |
| Load all volumes and search in the browser | 45,000 records at each refresh. Not built |
| Plain ES modules. The watch stream triggers a reread of nodes, drains, rollouts and 25 volumes, at most twice a second | Chosen |

During a rollout on 300 node processes with 45,000 idle volumes, on a loaded machine, four loads took 213 to 581 ms and four searches 146 to 247 ms, of which 100 ms is the typing delay. The browser's main thread was 9% busy over 10 s.

Strings become only text nodes. eslint forbids the markup APIs, and the content security policy forbids inline scripts.

**Wrong guess.** The first screenshot marked retiring nodes as catching up, because their replicas are stale too. The mark now excludes them.
