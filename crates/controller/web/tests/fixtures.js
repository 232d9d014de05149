// A real local cluster and the system's Chromium. VOLDRAIN_BINARY and CHROMIUM override their paths.

import { test as base, chromium } from "@playwright/test";
import { execFile } from "node:child_process";
import { mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const runProgram = promisify(execFile);
const BINARY =
  process.env.VOLDRAIN_BINARY ?? fileURLToPath(new URL("../../../../target/debug/voldrain", import.meta.url));

class Workspace {
  /** @type {import("@playwright/test").BrowserContext | undefined} */
  #browser;
  url = "";
  /**
   * Uncaught exceptions, policy violations and requests to other origins.
   * @type {string[]}
   */
  problems = [];

  /** @param {string} directory */
  constructor(directory) {
    this.directory = directory;
  }

  /**
   * @param {string} command Arguments of `voldrain`, separated by spaces.
   * @param {...string} literalArguments Further arguments, which are not split.
   */
  runCommand(command, ...literalArguments) {
    const env = { ...process.env, VOLDRAIN_CONFIG: "cluster/config.toml" };
    return runProgram(BINARY, [...command.split(" "), ...literalArguments], {
      cwd: this.directory,
      env,
      maxBuffer: 1 << 28,
    });
  }

  /**
   * @param {string} options Those of `cluster up`.
   * @param {number} volumeCount
   */
  async startCluster(options, volumeCount) {
    await this.runCommand(`cluster up --dir cluster ${options}`);
    const config = await readFile(join(this.directory, "cluster/config.toml"), "utf8");
    this.url = config.match(/https?:\/\/[^"]+/)?.[0] ?? "";
    const volumes = Array.from({ length: volumeCount }, (_, index) => ({
      name: `volume-${index}`,
      size: "1MiB",
    }));
    await writeFile(join(this.directory, "volumes.json"), JSON.stringify({ volumes }));
    await this.runCommand("apply -f volumes.json");
  }

  /**
   * @param {string} path The path below `/v1/`.
   * @param {object} body
   */
  async post(path, body) {
    const headers = { "content-type": "application/json" };
    const response = await fetch(`${this.url}/v1/${path}`, {
      method: "POST",
      headers,
      body: JSON.stringify(body),
    });
    if (!response.ok) throw new Error(await response.text());
  }

  /** @param {string} label */
  runRollout(label) {
    const command = `"${BINARY}" cluster stop --dir cluster {node} && "${BINARY}" cluster start --dir cluster {node}`;
    return this.runCommand(`rollout run --label ${label} --wave-size 1 --exec`, command);
  }

  /**
   * Imports a certificate and its CA into the browser's store as an operator would, and makes
   * Chromium select it without a dialog.
   * @param {string} identity
   */
  async importCertificate(identity) {
    const options = { cwd: join(this.directory, "cluster/tls", identity) };
    const store = join(this.directory, ".pki/nssdb");
    await mkdir(store, { recursive: true });
    const script = `openssl pkcs12 -export -in tls.crt -inkey tls.key -passout pass: -out browser.p12
      certutil -d "$0" -N --empty-password
      certutil -d "$0" -A -n voldrain -t C,, -i ca.crt
      pk12util -d "$0" -i browser.p12 -W ""`;
    await runProgram("sh", ["-ec", script, `sql:${store}`], options);
    const exceptions = {
      auto_select_certificate: { ["https://127.0.0.1:*,*"]: { setting: { filters: [{}] } } },
    };
    await mkdir(join(this.directory, "profile/Default"), { recursive: true });
    const preferences = JSON.stringify({ profile: { content_settings: { exceptions } } });
    await writeFile(join(this.directory, "profile/Default/Preferences"), preferences);
  }

  /** @param {string} [url] An absolute one, or the part that follows the controller's. */
  async openPage(url = "") {
    this.#browser = await chromium.launchPersistentContext(join(this.directory, "profile"), {
      executablePath: process.env.CHROMIUM ?? (await runProgram("which", ["chromium"])).stdout.trim(),
      env: { ...process.env, HOME: this.directory },
      args: ["--disable-quic", "--disable-sync"],
      viewport: { width: 1400, height: 1000 },
    });
    const page = await this.#browser.newPage();
    page.on("pageerror", (error) => this.problems.push(error.message));
    page.on("console", (message) => {
      if (message.text().includes("Content Security Policy")) this.problems.push(message.text());
    });
    page.on("request", (request) => {
      if (new URL(request.url()).origin !== new URL(page.url()).origin && !request.isNavigationRequest())
        this.problems.push(`request to ${request.url()}`);
    });
    await page.goto(new URL(url, this.url).href);
    return page;
  }

  async removeAll() {
    await this.#browser?.close();
    await this.runCommand("cluster down --dir cluster");
    await rm(this.directory, { recursive: true });
  }
}

/** @type {import("@playwright/test").Fixtures<{ workspace: Workspace }>} */
const fixtures = {
  // eslint-disable-next-line no-empty-pattern -- Playwright reads a fixture's dependencies from this pattern.
  workspace: async ({}, use) => {
    const workspace = new Workspace(await mkdtemp(join(tmpdir(), "voldrain-web-")));
    await use(workspace);
    await workspace.removeAll();
    base.expect(workspace.problems).toEqual([]);
  },
};

export const test = base.extend(fixtures);
