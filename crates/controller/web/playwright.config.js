import { defineConfig } from "@playwright/test";

// The timeouts bound a hang. They assert no speed.
export default defineConfig({
  testDir: "tests",
  timeout: 180_000,
  expect: { timeout: 60_000 },
  workers: 2,
  fullyParallel: true,
  reporter: "list",
});
