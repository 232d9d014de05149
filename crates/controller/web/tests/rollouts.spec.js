import { expect } from "@playwright/test";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { test } from "./fixtures.js";

const MARKUP = '</script><!--<img src="x" onerror="alert(1)">';

test("a failed rollout shows its progress, and markup stays text on the page and in a saved report", async ({
  workspace,
}) => {
  await workspace.startCluster("--nodes 4", 4);
  const page = await workspace.openPage();
  await workspace.post("rollouts", { label: "kernel", wave_size: 1, nodes: ["node-0"] });
  await expect(page.locator("#rollouts")).toContainText(/kernel no runner.*0 of 1 nodes done.*1 ready/);
  await workspace.post("rollouts/kernel/actions", { action: "command-started", node: "node-0" });
  await workspace.post("rollouts/kernel/actions", {
    action: "command-failed",
    node: "node-0",
    message: MARKUP,
  });
  await expect(page.locator("#rollouts")).toContainText(MARKUP);
  await expect(page.locator("#warnings")).toContainText("rollout kernel has failed");
  await expect(page.locator("img")).toHaveCount(0);

  const path = join(workspace.directory, "report.html");
  await writeFile(path, (await workspace.runCommand("rollout report --label kernel --format html")).stdout);
  await page.goto(pathToFileURL(path).href);
  await expect(page.locator("#report-events")).toContainText(MARKUP);
  await expect(page.locator(".warning")).toContainText("had not ended");
  await expect(page.locator("img")).toHaveCount(0);
});

test("an aborted rollout and one that left a node behind do not look well", async ({ workspace }) => {
  await workspace.startCluster("--nodes 4", 4);
  const page = await workspace.openPage();
  await workspace.post("rollouts", { label: "first", wave_size: 1 });
  await expect(page.locator("#rollouts")).toContainText("1 ready");
  await workspace.runCommand("rollout abort --label first");
  await expect(page.locator("#rollouts")).toHaveText(/first aborted.*0 of 4 nodes done4 not restarted/);

  await workspace.post("rollouts", { label: "second", wave_size: 1, nodes: ["node-3"] });
  await expect(page.locator("#rollouts")).toContainText("1 ready");
  await workspace.runCommand("rollout skip --label second node-3");
  await expect(page.locator("#rollouts")).toContainText(/second ended, 1 left behind.*node-3: skipped/);
  await expect(page.locator('#rollouts [data-state="completed"]')).toHaveCount(0);
});

test("a rollout's page and its saved report show the same, and the file needs no server", async ({
  workspace,
}) => {
  await workspace.startCluster("--nodes 4", 30);
  await workspace.runRollout("kernel/6.12");
  const path = join(workspace.directory, "report.html");
  await writeFile(
    path,
    (await workspace.runCommand("rollout report --label kernel/6.12 --format html")).stdout,
  );
  const page = await workspace.openPage("#/volumes/volume-7");
  await expect(page.locator("#latest-rollout")).toContainText(/Moves.*node-\d → node-\d \([\d.]+\sms\)/);
  await page.getByRole("link", { name: "kernel/6.12" }).click();

  const checkReport = async () => {
    await expect(page.locator("#totals")).toContainText("Volumes moved, of 3030");
    await expect(page.locator(".timeline")).toHaveCount(4);
    await expect(page.locator('.track [data-state="executing"]')).toHaveCount(4);
    await expect(page.locator("#durations thead")).toContainText(/Total.*executing/);
    const totals = await page.locator('#durations td[data-title="Total"]').allTextContents();
    const totalsMs = totals.map(
      (text) => parseFloat(text) * (text.endsWith("ms") ? 1 : text.endsWith("min") ? 60_000 : 1000),
    );
    expect(totalsMs.filter((value) => value > 0)).toHaveLength(4);
    expect(totalsMs).toEqual(totalsMs.toSorted((left, right) => right - left));
    await page.getByRole("group", { name: "Durations" }).focus();
    await expect(page.getByRole("group", { name: "Durations" })).toBeFocused();
    for (const plot of await page.locator(".plot").all())
      await expect(plot.locator("span").first()).toBeVisible();
    const names = page.locator("#report-volumes tbody td:first-child");
    await expect(names).toHaveCount(25);
    const texts = await page
      .locator("#totals, #plots, #report-volumes tbody, #report-events")
      .allTextContents();
    await page.getByRole("button", { name: "Next" }).click();
    await expect(names).toHaveCount(5);
    await page.getByRole("searchbox").fill("VOLUME-29");
    await expect(names).toHaveText(["volume-29"]);
    return texts;
  };
  const expectedTexts = await checkReport();
  await workspace.runCommand("cluster stop --dir cluster controller-0");
  await page.goto(pathToFileURL(path).href);
  expect(await checkReport()).toEqual(expectedTexts);
  await expect(page.getByRole("link")).toHaveCount(0);
});

test("a failed command shows its stderr, and a volume that has recovered since is not called reduced", async ({
  workspace,
}) => {
  await workspace.startCluster("--nodes 3", 1);
  await expect(
    workspace.runCommand(
      "rollout run --label kernel --wave-size 1 --exec",
      "printf 'first\\nno space on %s\\n' {node} >&2; exit 9",
    ),
  ).rejects.toThrow(/^no space on node-\d$/m);
  const page = await workspace.openPage("#/rollouts/kernel");
  await expect(page.locator("#rollout")).toContainText(
    /exit status: 9; stderr: first \| no space on node-\d/,
  );
  await workspace.runCommand("rollout abort --label kernel");
  await workspace.runCommand("wait");
  await page.goto(`${workspace.url}/#/volumes/volume-0`);
  await expect(page.locator("#volume")).toContainText("healthy");
  await expect(page.locator("#latest-rollout")).toContainText("down to 2 replicas");
  await expect(page.locator("#latest-rollout")).not.toContainText("still reduced");
});
