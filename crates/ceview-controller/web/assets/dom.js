// Builds and updates elements. Data enters the page only as text nodes and attribute values.

/** @import { Content } from "../types.d.ts" */

const SVG_TAGS = new Set(["svg", "circle"]);

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} selector A tag name, optionally followed by classes: `span.badge.live`.
 * @param {Content} [content]
 * @param {Record<string, string | number>} [attributes]
 * @returns {Element}
 */
export function createElement(selector, content = null, attributes = {}) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...listNodes(content));
  return element;
}

/**
 * @param {Content} content
 * @returns {Node[]}
 */
function listNodes(content) {
  if (Array.isArray(content)) return content.flatMap(listNodes);
  if (!content) return [];
  return [typeof content === "string" ? new Text(content) : content];
}

/**
 * Like `patchChildren`, which can turn the focused link into another one. The focus then moves to
 * the link with the former text, or ends if there is none.
 * @param {Element} parent
 * @param {Content} content
 */
export function patchKeepingFocus(parent, content) {
  const focused = parent.querySelector("a:focus");
  if (!(focused instanceof HTMLAnchorElement)) return patchChildren(parent, content);
  const { href, text } = focused;
  patchChildren(parent, content);
  if (focused.isConnected && (focused.href === href || focused.text === text)) return;
  focused.blur();
  const successor = [...parent.querySelectorAll("a")].find((link) => link.text === text);
  successor?.focus({ preventScroll: true });
}

/**
 * Makes the children of `parent` equal to `content`. Existing nodes are edited in place, so that
 * a refresh keeps the focus and the selection, and changed attributes animate.
 * @param {Element} parent
 * @param {Content} content
 */
export function patchChildren(parent, content) {
  const [oldNodes, newNodes] = [[...parent.childNodes], listNodes(content)];
  oldNodes.slice(newNodes.length).forEach((node) => node.remove());
  newNodes.forEach((node, index) => {
    const oldNode = oldNodes.at(index);
    if (!oldNode) parent.append(node);
    else if (oldNode.nodeName !== node.nodeName) oldNode.replaceWith(node);
    else if (oldNode instanceof Element && node instanceof Element) patchElement(oldNode, node);
    else if (oldNode.nodeValue !== node.nodeValue) oldNode.nodeValue = node.nodeValue;
  });
}

/**
 * @param {Element} element
 * @param {Element} model
 */
function patchElement(element, model) {
  for (const name of element.getAttributeNames()) {
    if (!model.hasAttribute(name)) element.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    if (element.getAttribute(name) !== value) element.setAttribute(name, value);
  }
  patchChildren(element, [...model.childNodes]);
}
