import { expect } from "@playwright/test";
import { test } from "./fixtures.js";

test("the fleet, the drain and its pauses follow the cluster without a reload", async ({ workspace }) => {
  await workspace.startCluster("--nodes 6 --failure-domains 3", 12);
  const page = await workspace.openPage();
  await expect(page.locator(".domain")).toHaveCount(3);
  await expect(page.locator('.tile[data-state="schedulable"]')).toHaveCount(6);
  const tile = page.locator('[data-node="node-0"]');
  await expect(tile).not.toHaveText("0");

  await workspace.runCommand("drain node-0 --label patch");
  await expect(tile).toHaveAttribute("data-state", "drained");
  await expect(tile).toHaveText("0");
  await expect(page.locator("#drains tbody tr")).toHaveText(/node-0.*drained.*patch.*0 left/);
  await expect(page.locator("#switchover-pauses .bar").first()).toBeVisible();

  await workspace.runCommand("cluster stop --dir cluster node-0");
  await expect(tile).toHaveClass(/offline/);
  await expect(page.locator("#summary")).toContainText("5 / 6");
});

test("a blocker is shown with its volume and reason", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 1);
  await workspace.runCommand("drain node-0 node-1 node-2 --label all --no-wait");
  const page = await workspace.openPage();
  await expect(page.locator("#blockers tbody tr")).toHaveText(/volume-0.*no-destination/);
  await expect(page.locator("#drains")).toContainText("1 blocked");
});

test("volumes are searched, paged and filtered by node", async ({ workspace }) => {
  await workspace.startCluster("--nodes 4", 30);
  await workspace.runCommand("create volume single --size 1MiB --replica-nodes node-3");
  const page = await workspace.openPage();
  const names = page.locator("#volumes tbody td:first-child");
  await expect(names).toHaveCount(25);
  await page.getByRole("button", { name: "Next" }).click();
  await expect(names).toHaveCount(6);
  await page.getByRole("button", { name: "Previous" }).click();
  await expect(names).toHaveCount(25);

  await page.getByRole("searchbox").fill("ingl");
  await expect(names).toHaveText(["single"]);
  await page.locator('[data-node="node-0"]').click();
  await expect(page.locator("#node-detail")).toContainText("node-0: schedulable");
  await expect(page.locator("#volumes")).toHaveText("No volume matches.");
  await page.locator("#clear-node").click();
  await expect(names).toHaveText(["single"]);
  await page.getByRole("combobox").selectOption("unavailable");
  await expect(names).toHaveCount(0);
});

test("a failed rollout shows its progress, and markup in its message stays text", async ({ workspace }) => {
  const markup = '<img src="x" onerror="alert(1)">';
  await workspace.startCluster("--nodes 4", 4);
  const page = await workspace.openPage();
  /** @type {(path: string, body: object) => Promise<Response>} */
  const post = (path, body) =>
    fetch(`${workspace.url}/v1/${path}`, {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify(body),
    });
  await post("rollouts", { label: "kernel", wave_size: 1, nodes: ["node-0"] });
  await expect(page.locator("#rollouts")).toContainText(/kernel.*running.*0 of 1 nodes done.*1 ready/);
  await post("rollouts/kernel/actions", { action: "command-started", node: "node-0" });
  await post("rollouts/kernel/actions", { action: "command-failed", node: "node-0", message: markup });
  await expect(page.locator("#rollouts")).toContainText(markup);
  await expect(page.locator("img")).toHaveCount(0);
});

test("the page says when it is out of date and recovers with the controller", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 1);
  const page = await workspace.openPage();
  await expect(page.locator("#connection")).toHaveText("live");
  await workspace.runCommand("cluster kill --dir cluster controller-0");
  await expect(page.getByRole("alert")).toContainText("out of date");
  await workspace.runCommand("cluster start --dir cluster controller-0");
  await expect(page.locator("#connection")).toHaveText("live");
  await expect(page.getByRole("alert")).toBeHidden();
});

test("a read-only certificate opens the page under mutual TLS", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3 --tls", 1);
  await workspace.importCertificate("read-only/local");
  const page = await workspace.openPage();
  expect(page.url()).toMatch(/^https:/);
  await expect(page.locator("#connection")).toHaveText("live");
  await expect(page.locator(".tile")).toHaveCount(3);
});
