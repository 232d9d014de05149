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

## Pages

Every defect in use came from one of three things: state that was not in the address, elements that were replaced at each
refresh, and a badge that repeated one field of the API.

- All state is in the fragment, and each page is a function from it to elements. One small routine updates the document in
  place, which keeps the focus and typed text. A framework would do the same, and needs the build step.
- A drain's bar was relative to what the open page had seen, so it looked full when the drain was blocked. It is now text.
- The saved report embeds the same modules, joined without their imports, so that each plot is written once. Rendering it
  in Rust would have needed 45,000 table rows or a second implementation.
- A standby links to the leader and does not redirect: the browser may lack a certificate or a route for that address.
