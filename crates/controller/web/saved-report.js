// The script of `rollout report --format html`, which embeds it after the modules that it imports.

/** @import { RolloutReport } from "./api.js" */
import { getParameter, listenToControls } from "./controls.js";
import { createElement, createWarning, getElement, updateChildren } from "./elements.js";
import { containsSearchText } from "./format.js";
import { createReportSections, createRolloutSection } from "./report.js";

/** @type {RolloutReport} */
const savedReport = JSON.parse(getElement("report-data").textContent ?? "");

function renderSavedReport() {
  const search = getParameter("search");
  const volumes = savedReport.volumes.filter((volume) => containsSearchText(volume.name, search));
  document.title = `Rollout ${savedReport.rollout.label}`;
  updateChildren(getElement("content"), [
    createElement("h1", "", document.title),
    ...(savedReport.is_final ? [] : [createWarning("The rollout had not ended when this report was saved.")]),
    createRolloutSection(savedReport.rollout),
    ...createReportSections({ ...savedReport, volumes }),
  ]);
}

listenToControls(renderSavedReport);
renderSavedReport();
