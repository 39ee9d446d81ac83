// Draws the nodes of a change as dots, in the column of the step that they have yet to finish.

import { createElement } from "./dom.js";
import { formatCount, formatLabel, formatQuantity } from "./format.js";

/** @import { Step } from "../types.d.ts" */

const MAX_DOT_COUNT = 200;
// In the units of the view box, which scales to the width of the card.
const WIDTH = 1200;
const PADDING = 18;
const DOT_PITCH = 10;

/**
 * Returns how many nodes are at each step, followed by how many have finished the last one.
 * @param {Step[]} steps
 */
export function countNodesByStage(steps) {
  let arrivedCount = steps[0].total_count;
  const counts = steps.map((step) => {
    const waitingCount = Math.max(0, arrivedCount - step.done_count);
    arrivedCount -= waitingCount;
    return waitingCount;
  });
  return [...counts, arrivedCount];
}

/**
 * Rounds up, so that a single straggler has a dot.
 * @param {number[]} nodeCounts
 * @param {number} nodesPerDot
 */
function renderDots(nodeCounts, nodesPerDot) {
  const stageWidth = WIDTH / nodeCounts.length;
  const columnCount = Math.floor((stageWidth - 2 * PADDING) / DOT_PITCH);
  const dotsByStage = nodeCounts.map((nodeCount, stage) =>
    Array.from({ length: Math.ceil(nodeCount / nodesPerDot) }, (_, index) =>
      createElement(stage === nodeCounts.length - 1 ? "circle.done" : "circle", null, {
        cx: stage * stageWidth + PADDING + ((index % columnCount) + 0.5) * DOT_PITCH,
        cy: (Math.floor(index / columnCount) + 0.5) * DOT_PITCH,
        r: DOT_PITCH * 0.36,
      }),
    ),
  );
  const dotCount = Math.ceil(nodeCounts.reduce((sum, count) => sum + count) / nodesPerDot);
  const viewBox = `0 0 ${WIDTH} ${Math.ceil(dotCount / columnCount) * DOT_PITCH}`;
  // With the last stage first, a dot keeps its element and moves only forwards.
  return createElement("svg", dotsByStage.reverse(), { viewBox, "aria-hidden": "true" });
}

/** @param {Step[]} steps */
export function renderPipeline(steps) {
  const totalCount = steps.at(0)?.total_count;
  if (!totalCount) return null;
  const nodeCounts = countNodesByStage(steps);
  const nodesPerDot = Math.ceil(totalCount / MAX_DOT_COUNT);
  const stages = nodeCounts.map((nodeCount, index) => {
    const step = steps.at(index);
    const doneCount = step?.done_count ?? nodeCount;
    const name = step ? formatLabel(step.name) : "Done";
    const caption = step
      ? `${formatCount(doneCount)} of ${formatCount(step.total_count)} passed`
      : `1 dot = ${formatQuantity(nodesPerDot, "node")}`;
    return createElement(step ? "div.stage" : "div.stage.done", [
      createElement("h3", step ? `${index + 1}. ${name}` : name),
      createElement(nodeCount > 0 ? "strong" : "strong.muted", formatCount(nodeCount)),
      createElement("progress", null, {
        value: doneCount,
        max: step?.total_count ?? totalCount,
        "aria-label": name,
      }),
      createElement("span.muted", caption),
    ]);
  });
  return createElement("div.pipeline.scroll", [
    createElement("div.stages", stages),
    renderDots(nodeCounts, nodesPerDot),
  ]);
}
