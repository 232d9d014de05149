// What the page shows after names are used again, listings shrink and the controller fails.

import { expect } from "@playwright/test";
import { test } from "./fixtures.js";

test("a volume keeps its last move after many events, and its successor has no history", async ({
  workspace,
}) => {
  await workspace.startCluster("--nodes 4", 1);
  await workspace.runRollout("kernel");
  for (let size = 2; size < 30; size++) await workspace.runCommand(`grow volume-0 --size ${size}MiB`);
  const page = await workspace.openPage("#/volumes/volume-0");
  await expect(page.locator("#latest-rollout")).toBeVisible();
  await expect(page.locator("#volume")).toContainText("Last move");

  await workspace.runCommand("delete volume volume-0");
  await workspace.runCommand("create volume volume-0 --size 1023MiB");
  await expect(page.locator("#volume")).toContainText("1,023\u00a0MiB");
  await expect(page.locator("#volume")).not.toContainText("Last move");
  await expect(page.locator("#latest-rollout")).toHaveCount(0);
  await expect(page.locator("#events")).not.toContainText(/grown|deleted/);
});

test("the second page of a listing that has shrunk shows what is left", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 26);
  const page = await workspace.openPage("#/volumes");
  await page.getByRole("button", { name: "Next" }).click();
  const names = page.locator("#volumes tbody td:first-child");
  await expect(names).toHaveText(["volume-9"]);
  await workspace.runCommand("delete volume volume-9");
  await expect(names).toHaveCount(25);
});

test("each of two rollouts with one label has its page", async ({ workspace }) => {
  await workspace.startCluster("--nodes 4", 1);
  await workspace.post("rollouts", { label: "kernel", wave_size: 1, nodes: ["node-0"] });
  await workspace.runCommand("rollout abort --label kernel");
  await workspace.post("rollouts", { label: "kernel", wave_size: 1, nodes: ["node-1", "node-2"] });
  const page = await workspace.openPage("#/rollouts");
  await page.getByRole("row", { name: "aborted" }).getByRole("link").click();
  await expect(page.locator(".rollout")).toContainText(/aborted.*0 of 1 nodes done/);
  await expect(page.locator(".timeline")).toHaveCount(1);
  await expect(page.locator(".timeline")).toContainText("node-0");
});

test("all volumes that hold a rollout are counted", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 30);
  await workspace.runCommand("cluster kill --dir cluster node-2");
  await workspace.post("rollouts", { label: "kernel", wave_size: 1, nodes: ["node-0"] });
  const page = await workspace.openPage();
  await expect(page.locator("#summary")).toContainText("Blockers30");
  await page.getByRole("link", { name: "All 30 blockers" }).click();
  await expect(page.locator("#blockers h2")).toContainText("of 30");
});

test("a direction control in a label reorders nothing", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 1);
  await workspace.runCommand("cordon node-0 --label a\u202eb");
  const page = await workspace.openPage("#/nodes/node-0");
  await expect(page.locator("#labels")).toContainText("a\\u{202e}b");
  await expect(page.locator("body")).not.toContainText("\u202e");
});

test("without the controller, another address changes the title and keeps the banner", async ({
  workspace,
}) => {
  await workspace.startCluster("--nodes 3", 2);
  const page = await workspace.openPage("#/volumes/volume-0");
  await expect(page.locator("#connection")).toHaveText("live");
  await workspace.runCommand("cluster kill --dir cluster controller-0");
  await expect(page.getByRole("alert")).toContainText("out of date");
  await page.goto(`${workspace.url}/#/volumes/volume-1`);
  await expect(page.locator("#title")).toHaveText("Volume volume-1");
  // No further attempt to reconnect may bring the banner back.
  await page.route("**/v1/**", () => {});
  await page.goto(`${workspace.url}/#/missing`);
  await expect(page.locator("#title")).toHaveText("Not found");
  expect(await page.locator("#connection").textContent()).toBe("disconnected");
});

test("the banner does not wait for a controller that answers nothing", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 1);
  const page = await workspace.openPage();
  await expect(page.locator("#connection")).toHaveText("live");
  await page.route("**/v1/status?*", () => {});
  const request = page.waitForRequest("**/v1/status?*");
  await workspace.runCommand("cluster kill --dir cluster controller-0");
  await request;
  expect(await page.locator("#connection").textContent()).toBe("disconnected");
});

test("a tab that was hidden is live only once it has new figures", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 1);
  const page = await workspace.openPage();
  await expect(page.locator("#connection")).toHaveText("live");
  for (const isHidden of [true, false]) {
    await page.evaluate((value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, isHidden);
    await expect(page.locator("#connection")).toHaveText(isHidden ? "disconnected" : "live");
  }
});

test("a volume's page shows its snapshots, its schedule and its last backup", async ({ workspace }) => {
  await workspace.startCluster(`--nodes 3 --repository local=file://${workspace.directory}/backups`, 1);
  const page = await workspace.openPage("#/volumes/volume-0");
  await expect(page.locator("#protection")).toContainText(/Last backup\s*none.*No snapshots/);

  await workspace.runCommand("create snapshot nightly --volume volume-0");
  await workspace.runCommand("set volume volume-0 --backup-interval 365d --repository local");
  await workspace.runCommand("backup volume volume-0 --repository local");
  await expect(page.locator("#protection")).toContainText(/local:[-0-9a-f]{36}\/1.*keeping 30 in local/);
  await expect(page.locator("#protection tbody tr")).toHaveText(/^nightly/);
});
