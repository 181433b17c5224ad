// Updates the document in place, which preserves scroll positions, focus and expanded lists.
"use strict";
const refreshIntervalMillis = 2000;
const requestTimeoutMillis = 10000;

// An element is reused only for one with the same ID, so that focus never moves to another shard.
function isSameNode(current, next) {
  return current.nodeName === next.nodeName && current.id === next.id;
}

// A panel with selected text is not updated, so that the text can be copied.
function isFrozen(node) {
  const selection = getSelection();
  return node.classList?.contains("panel") && !selection.isCollapsed && selection.containsNode(node, true);
}

function patchNode(current, next) {
  if (isFrozen(current)) {
    current.classList.add("frozen");
    return;
  }
  if (current.isEqualNode(next)) return;
  if (current.nodeType !== Node.ELEMENT_NODE) {
    current.nodeValue = next.nodeValue;
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (name !== "open" && !next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
  let cursor = current.firstChild;
  for (const child of [...next.childNodes]) {
    let match = cursor;
    while (child.id && match && !isSameNode(match, child)) match = match.nextSibling;
    if (match && isSameNode(match, child)) {
      // The nodes before match may follow it in next. Moving one drops its focus, which refreshPage restores.
      if (match !== cursor) moveBehind(cursor, match);
      patchNode(match, child);
      cursor = match.nextSibling;
    } else {
      current.insertBefore(child, cursor);
    }
  }
  while (cursor) cursor = removeNode(cursor);
}

// Moves the siblings from first up to match to the end of their parent.
function moveBehind(first, match) {
  while (first !== match) {
    const sibling = first.nextSibling;
    match.parentNode.append(first);
    first = sibling;
  }
}

// Returns the next sibling of node.
function removeNode(node) {
  const sibling = node.nextSibling;
  node.remove();
  return sibling;
}

async function refreshPage() {
  try {
    // Unlike location.href, the origin has no credentials, which fetch refuses in a URL.
    const response = await fetch(location.origin + location.pathname, { signal: AbortSignal.timeout(requestTimeoutMillis) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const next = new DOMParser().parseFromString(await response.text(), "text/html");
    const focused = document.activeElement;
    patchNode(document.body, next.body);
    if (focused !== document.activeElement) focused.focus({ preventScroll: true });
  } catch (error) {
    const badge = document.getElementById("health");
    badge.className = "badge down";
    badge.textContent = "Outdated";
    const banner = document.getElementById("outdated");
    const updatedAt = document.getElementById("updated-at").textContent;
    banner.textContent = `Outdated: this controller does not answer (${error.message}). The page shows ${updatedAt}.`;
    banner.hidden = false;
  }
  setTimeout(refreshPage, refreshIntervalMillis);
}

setTimeout(refreshPage, refreshIntervalMillis);
