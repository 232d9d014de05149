import { expect } from "@playwright/test";
import { test } from "./fixtures.js";

const HOST_NQN = "nqn.2014-08.org.example:host-1";
const TIME_PATTERN = /\d{4}-\d\d-\d\d \d\d:\d\d:\d\d \S+/;

test("the fleet, the drain and its pauses follow the cluster without a reload", async ({ workspace }) => {
  await workspace.startCluster("--nodes 6 --failure-domains 3", 12);
  const page = await workspace.openPage();
  await expect(page.locator(".domain")).toHaveCount(3);
  await expect(page.locator('.tile[data-state="schedulable"]')).toHaveCount(6);
  const tile = page.locator('[data-node="node-0"]');
  await expect(tile).toHaveText(/^node-0[1-9]/);

  await workspace.runCommand("drain node-0 --label patch");
  await expect(tile).toHaveText("node-0drained 0");
  await expect(page.locator("#drains tbody tr")).toHaveText(/node-0.*drained.*0 left.*patch/);
  await expect(page.locator("#switchover-pauses .bar").first()).toBeVisible();

  await workspace.runCommand("cluster stop --dir cluster node-0");
  await expect(tile).toHaveAttribute("data-state", "away");
  await expect(page.locator("#summary")).toContainText("5 / 6");
});

test("a dead node has a banner, and its failovers do not hide the cause", async ({ workspace }) => {
  await workspace.startCluster("--nodes 4", 200);
  const page = await workspace.openPage();
  await workspace.runCommand("cluster kill --dir cluster node-1");
  await expect(page.locator("#warnings")).toContainText("node node-1 is offline");
  await expect(page.locator("#failover-pauses .bar").first()).toBeVisible();
  await expect(page.locator("#events tbody tr").first()).toContainText("node-1");
  await expect(page.locator("#events")).not.toContainText("volume-");
  await expect(page.locator("#events time").first()).toHaveText(TIME_PATTERN);
  await page.locator('[data-node="node-1"]').click();
  await expect(page.locator("#node")).toContainText("offline");
});

test("the list of volumes marks a lagging replica, and several candidates as unknown", async ({
  workspace,
}) => {
  await workspace.startCluster("--nodes 3", 2);
  const page = await workspace.openPage();
  // A real demotion ends within a second.
  await page.route("**/v1/volumes?*", async (route) => {
    const json = await (await route.fetch()).json();
    json.items[0].lag = { nodes: ["node-2"], age_ms: 40 };
    json.items[1].lag = { nodes: ["node-0", "node-1", "node-2"], age_ms: null };
    await route.fulfill({ json });
  });
  await page.goto(`${workspace.url}/#/volumes`);
  await expect(page.locator('[data-state="lagging"]')).toHaveText(["node-2 lagging"]);
  await expect(page.locator('[data-state="unknown"]')).toHaveCount(3);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a volume that has moved has a page with its host, its move and its pause", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 1);
  await workspace.runCommand(`create volume Orders --size 1MiB --target-node node-0 --host ${HOST_NQN}`);
  await workspace.runCommand("drain node-0 --label patch --reason kernel-update");
  const page = await workspace.openPage("#/volumes");
  await page.getByRole("link", { name: "Orders" }).click();
  await page.reload();
  await expect(page).toHaveTitle(/Volume Orders/);
  await expect(page.locator("#volume")).toContainText(HOST_NQN);
  await expect(page.locator("#volume")).toContainText(
    /Last move.*from node-0.*patch; I\/O was held for [\d.]+\sms/,
  );
  await page.locator("#replicas").getByRole("link", { name: "node-0" }).click();
  await expect(page.locator("#labels")).toContainText(/patch.*drain.*local.*kernel-update/);
  await expect(page.locator("#disks tbody tr")).toHaveText([/data_dirworking2/]);
  await page.goBack();
  await expect(page.locator("h1")).toHaveText("Volume Orders");
  for (const [address, message] of [
    ["volumes/missing", "not found"],
    ["missing", "no page"],
    ["nodes/%E0", "URI"],
  ]) {
    await page.goto(`${workspace.url}/#/${address}`);
    await expect(page.locator("#content .warning")).toContainText(message);
    await expect(page.locator("#connection")).toHaveText("live");
  }
});

test("a blocked evacuation and a blocked retirement are not shown as drained", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 2);
  await workspace.post("evacuate", { nodes: ["node-0"] });
  const page = await workspace.openPage();
  await expect(page.locator("#drains tbody tr")).toHaveText(/node-0evacuating2 left2 blocked/);
  await expect(page.locator("#blockers")).toContainText("no-replica-node");
  const [drain] = JSON.parse((await workspace.runCommand("get drains -o json")).stdout);
  expect([drain.evacuate, drain.remaining_count, drain.blockers.length]).toEqual([true, 2, 2]);
  expect((await workspace.runCommand("get drains")).stdout).toMatch(/node-0 +evacuating/);

  await workspace.post("evacuate", { nodes: ["node-0"], cancel: true });
  await workspace.runCommand("drain node-0 node-1 --label both --retire --no-wait");
  await expect(page.locator("#drains")).toContainText(/retiring\d left\d blocked/);
  await expect(page.locator('#drains [data-state="drained"], .tile[data-state="drained"]')).toHaveCount(0);
});

test("every blocker can be found, and its volume says that it blocks", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 40);
  await workspace.runCommand("drain node-0 node-1 node-2 --label all --no-wait");
  const page = await workspace.openPage();
  await expect(page.locator("#blockers tbody tr").first()).toHaveText(/volume-.*no-destination/);
  await page.getByRole("link", { name: "All 40 blockers" }).click();
  await page.getByRole("button", { name: "Next" }).click();
  await expect(page.locator("#blockers tbody tr")).toHaveCount(15);
  await page.getByRole("searchbox").fill("VOLUME-39");
  await expect(page.locator("#blockers tbody tr")).toHaveText([/volume-39/]);
  await page.goto(`${workspace.url}/#/volumes?search=volume-39`);
  await expect(page.locator("#volumes tbody tr")).toHaveText([/blocks node-\d.*no schedulable node/]);
});

test("volumes are searched in any case, paged and filtered, also after a reload", async ({ workspace }) => {
  await workspace.startCluster("--nodes 4", 30);
  await workspace.runCommand("create volume single --size 1MiB --replica-nodes node-3");
  const page = await workspace.openPage("#/volumes");
  const names = page.locator("#volumes tbody td:first-child");
  await expect(names).toHaveCount(25);
  await page.getByRole("button", { name: "Next" }).click();
  await expect(names).toHaveCount(6);
  await page.getByRole("button", { name: "Previous" }).click();
  await expect(names).toHaveCount(25);

  await page.getByRole("searchbox").fill("INGL");
  await expect(names).toHaveText(["single"]);
  await page.reload();
  await expect(page.getByRole("searchbox")).toHaveValue("INGL");
  await expect(names).toHaveText(["single"]);
  await page.getByRole("combobox").selectOption("unavailable");
  await expect(page.locator("#volumes")).toContainText("No volume matches.");
  await page.goto(`${workspace.url}/#/nodes/node-0?search=single`);
  await expect(page.locator("#volumes")).toContainText("No volume matches.");
  await page.goto(`${workspace.url}/#/nodes/node-3?search=single`);
  await expect(names).toHaveText(["single"]);
});

test("the keyboard keeps its focus across pages and refreshes", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 60);
  const page = await workspace.openPage();
  await expect(page.locator(".tile")).toHaveCount(3);
  const pressKeys = async (/** @type {string[]} */ ...keys) => {
    for (const key of keys) await page.keyboard.press(key);
  };
  await pressKeys("Tab", "Tab", "Enter");
  await expect(page.locator("h1")).toBeFocused();
  await pressKeys("Tab", "Tab", "Tab", "Tab");
  const firstName = page.locator("#volumes tbody td:first-child").first();
  for (const expected of ["volume-31", "volume-54", "volume-54"]) {
    await pressKeys("Enter");
    await expect(firstName).toHaveText(expected);
    await expect(page.getByRole("button", { name: "Next" })).toBeFocused();
  }
  await pressKeys("Tab");
  await workspace.runCommand("drain node-0 --label patch --retire");
  await expect(page.locator("#volumes tbody tr").first()).toContainText("node-0 stale");
  await pressKeys("Enter");
  await expect(page.locator("h1")).toHaveText("Volume volume-54");
});

test("every page fits a phone, and no word of a blocker is broken", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3", 1);
  await workspace.runRollout("kernel");
  const longName = "v".repeat(120);
  await workspace.runCommand(`create volume ${longName} --size 1MiB --host ${HOST_NQN}`);
  await workspace.runCommand("drain node-0 node-1 node-2 --label all --no-wait");
  const page = await workspace.openPage();
  await page.setViewportSize({ width: 390, height: 800 });
  for (const address of [
    "volumes",
    `volumes/${longName}`,
    "nodes/node-0",
    "rollouts",
    "rollouts/kernel",
    "events",
    "blockers",
    "",
  ]) {
    await page.goto(`${workspace.url}/#/${address}`);
    await page.reload();
    await expect(page.locator("#content section").first()).toBeVisible();
    const maxRight = await page.evaluate(() =>
      Math.max(
        ...[...document.querySelectorAll("main *")].map((element) => element.getBoundingClientRect().right),
      ),
    );
    expect(maxRight, address).toBeLessThanOrEqual(390);
  }
  await expect(
    page
      .locator("#drains")
      .getByText(/\d blocked/)
      .first(),
  ).toBeVisible();
  const advice = await page.locator('#blockers td[data-title="What to do"]').first().boundingBox();
  expect(advice?.width).toBeGreaterThan(300);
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

test("under mutual TLS, a page whose controller stops leading links to the leader", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3 --tls --store etcd --controllers 2", 1);
  await workspace.importCertificate("read-only/local");
  /** @type {{ name: string, endpoint: string, is_leader: boolean }[]} */
  const controllers = JSON.parse((await workspace.runCommand("get controllers -o json")).stdout);
  const [leader, standby] = controllers.toSorted(
    (left, right) => Number(right.is_leader) - Number(left.is_leader),
  );
  const page = await workspace.openPage(`${leader.endpoint}/#/nodes/node-1`);
  await expect(page.locator("#connection")).toHaveText("live");
  await workspace.runCommand(`cluster stop --dir cluster ${leader.name}`);
  await workspace.runCommand("status");
  await workspace.runCommand(`cluster start --dir cluster ${leader.name}`);
  await page.getByRole("link", { name: `Open this page on the leader, ${standby.name}` }).click();
  await expect(page).toHaveURL(`${standby.endpoint}/#/nodes/node-1`);
  await expect(page.locator("#connection")).toHaveText("live");
  await expect(page.locator("#node")).toContainText("schedulable");
});

test("a read-only certificate opens the page under mutual TLS", async ({ workspace }) => {
  await workspace.startCluster("--nodes 3 --tls", 1);
  await workspace.importCertificate("read-only/local");
  const page = await workspace.openPage();
  expect(page.url()).toMatch(/^https:/);
  await expect(page.locator("#connection")).toHaveText("live");
  await expect(page.locator(".tile")).toHaveCount(3);
});

test("a search of the events finds a volume, a restart in place and a crash before a drain by their names", async ({
  workspace,
}) => {
  await workspace.startCluster("--nodes 4", 0);
  await workspace.runCommand("create volume orders --size 1MiB --replica-nodes node-0");
  const page = await workspace.openPage("#/events");
  await page.getByRole("searchbox").fill("orders");
  await expect(page.locator("#events")).toContainText("created with size");
  await workspace.runCommand("cluster kill --dir cluster node-0 node-3");
  await workspace.runCommand("cluster start --dir cluster node-0");
  await expect(page.locator("#events")).toContainText("the target restarts on node-0");

  await page.goto(`${workspace.url}/#/`);
  await expect(page.locator("#warnings")).toContainText("node node-3 is offline");
  await workspace.runCommand("drain node-3 --label repair --retire");
  await expect(page.locator("#maintenance")).toContainText("repair");
  await expect(page.locator("#warnings")).toContainText("node node-3 is offline");
  await expect(page.locator("#warnings")).not.toContainText("for maintenance");
});
